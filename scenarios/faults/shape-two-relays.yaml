# A cluster of two relays.
duration: 28s
regions: {east: 2}
meetings:
  - name: main
    attendees: {east: 80}
    senders: {east: 5}
    join_over: 3s
    views:
      - {share: 60%, mode: explicit, stage: high, tiles: 3}
      - {share: 40%, mode: follow, stage: high, tiles: 3, access: {capacity: 25Mbps, delay: 12ms, jitter: 2ms, loss: 0.3%}}
events:
  - {at: 3s, crash: east-1, restart_after: 3s}
  - {at: 11s, pause: east-2, for: 3s}
  - {at: 19s, drain: east-1, restart_after: 2s}
