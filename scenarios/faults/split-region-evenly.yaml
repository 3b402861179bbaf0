# Regions split into halves, one and then both at once.
duration: 32s
regions: {east: 4, west: 2}
trunks:
  - {between: [east, west], delay: 30ms, loss: 1%}
meetings:
  - name: main
    attendees: {east: 40, west: 60}
    senders: {east: 4, west: 2}
    join_over: 3s
    views:
      - {share: 60%, mode: explicit, stage: high, tiles: 3}
      - {share: 40%, mode: follow, stage: high, tiles: 3, access: {capacity: 25Mbps, delay: 12ms, jitter: 2ms, loss: 0.3%}}
events:
  - {at: 3s, partition: [[east-1, east-2], [east-3, east-4]], for: 5s}
  - {at: 12s, partition: [[west-1], [west-2]], for: 5s}
  - {at: 21s, partition: [[east-1, east-3], [east-2, east-4]], for: 5s}
  - {at: 21s, partition: [[west-1], [west-2]], for: 5s}
