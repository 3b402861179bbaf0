# A region goes silent, and the others have room for half as many again as they hold.
name: region-into-full
seed: 1
duration: 10s
regions: {us-east: 4, us-west: 4, eu-west: 4, eu-central: 4, ap-south: 4}
relay: {max_attendees: 19}
trunk_defaults: {capacity: 400Mbps, jitter: 1ms, loss: 1%}
trunks:
  - {between: [us-west, us-east], delay: 32ms}
  - {between: [us-east, eu-west], delay: 38ms}
  - {between: [eu-west, eu-central], delay: 8ms}
  - {between: [eu-central, ap-south], delay: 60ms}
  - {between: [ap-south, us-west], delay: 110ms}
meetings:
  - name: all-hands
    attendees: {us-east: 66, us-west: 50, eu-west: 50, eu-central: 50, ap-south: 10}
    senders: {us-east: 6, us-west: 2, eu-west: 2, eu-central: 2, ap-south: 2}
    join_over: 6s
    sender_access: {capacity: 20Mbps, delay: 5ms}
    views:
      - {name: office, share: 50%, mode: explicit, stage: high, tiles: 8}
      - {name: follow, share: 20%, mode: follow, stage: high, tiles: 8}
      - {name: home, share: 30%, mode: explicit, stage: high, tiles: 8, access: {capacity: 25Mbps, delay: 12ms, jitter: 2ms, loss: 0.3%}}
events:
  - {at: 5s, pause: us-east-1, for: 5s}
  - {at: 5s, pause: us-east-2, for: 5s}
  - {at: 5s, pause: us-east-3, for: 5s}
  - {at: 5s, pause: us-east-4, for: 5s}
