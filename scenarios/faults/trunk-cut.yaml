# The only trunk is cut, briefly and then for long.
duration: 23s
regions: {east: 3, west: 3}
trunks:
  - {between: [east, west], delay: 40ms, loss: 1%}
meetings:
  - name: main
    attendees: {east: 40, west: 60}
    senders: {east: 4, west: 2}
    join_over: 3s
    views:
      - {share: 60%, mode: explicit, stage: high, tiles: 3}
      - {share: 40%, mode: follow, stage: high, tiles: 3, access: {capacity: 25Mbps, delay: 12ms, jitter: 2ms, loss: 0.3%}}
events:
  - {at: 3s, trunk: [east, west], set: {loss: 100%}, for: 700ms}
  - {at: 10s, trunk: [east, west], set: {loss: 100%}, for: 6s}
