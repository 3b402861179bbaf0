# Every relay is drained and restarted in turn.
duration: 30s
regions: {east: 3, west: 3}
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
  - {at: 3s, drain: east-1, restart_after: 1s}
  - {at: 7s, drain: east-2, restart_after: 1s}
  - {at: 11s, drain: east-3, restart_after: 1s}
  - {at: 15s, drain: west-1, restart_after: 1s}
  - {at: 19s, drain: west-2, restart_after: 1s}
  - {at: 23s, drain: west-3, restart_after: 1s}
