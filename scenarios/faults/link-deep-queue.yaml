# Squeezes of a trunk with a deep queue, and a takeover during one.
duration: 36s
regions: {east: 3, west: 3}
trunks:
  - {between: [east, west], delay: 40ms, loss: 1%, queue: 1s}
meetings:
  - name: main
    attendees: {east: 40, west: 60}
    senders: {east: 4, west: 2}
    join_over: 3s
    views:
      - {share: 60%, mode: explicit, stage: high, tiles: 3}
      - {share: 40%, mode: follow, stage: high, tiles: 3, access: {capacity: 25Mbps, delay: 12ms, jitter: 2ms, loss: 0.3%}}
events:
  - {at: 4s, trunk: [east, west], set: {capacity: 2500kbps}, for: 8s}
  - {at: 19s, trunk: [east, west], set: {capacity: 1500kbps}, for: 10s}
  - {at: 23s, crash: busiest-transit, restart_after: 3s}
