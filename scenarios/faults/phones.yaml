# Phones that cannot carry what they ask for. They should have their base layers 99% of the time.
duration: 30s
regions: {east: 3, west: 3, south: 3}
trunk_defaults: {capacity: 100Mbps, jitter: 1ms, loss: 1%}
trunks:
  - {between: [east, west], delay: 30ms}
  - {between: [west, south], delay: 20ms}
  - {between: [east, south], delay: 70ms}
meetings:
  - name: main
    attendees: {east: 45, west: 45, south: 30}
    senders: {east: 3, west: 2, south: 1}
    join_over: 3s
    views:
      - {share: 40%, stage: high, tiles: 3}
      - {name: phones, share: 60%, stage: high, tiles: 3, access: {capacity: 1400kbps, delay: 30ms, jitter: 5ms, loss: 1%, queue: 150ms}}
