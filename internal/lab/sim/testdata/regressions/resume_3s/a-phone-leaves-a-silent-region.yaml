name: a-phone-leaves-a-silent-region
seed: 293
duration: 8s
regions: {east: 5, west: 1, north: 1, south: 1}
trunk_defaults: {loss: 1%}
trunks:
  - {between: [east, west], delay: 32ms}
  - {between: [west, north], delay: 85ms}
  - {between: [north, south], delay: 95ms}
  - {between: [south, east], delay: 38ms}
meetings:
  - name: all-hands
    attendees: {east: 60, west: 1}
    senders: {east: 4, north: 6, south: 10}
    join_over: 1s
    views:
      - {share: 100%, mode: explicit, stage: high, tiles: 3, access: {capacity: 1400kbps, delay: 30ms, jitter: 5ms, loss: 1%, queue: 150ms}}
events:
  - {at: 3s, within: 1s, crash: east, silent: true}
