# A trunk that loses long runs of packets.
duration: 36s
regions: {east: 3, west: 3}
trunks:
  - {between: [east, west], delay: 40ms, loss: 3%, burst: 10}
meetings:
  - name: main
    attendees: {east: 40, west: 60}
    senders: {east: 4, west: 2}
    join_over: 3s
    views:
      - {share: 60%, mode: explicit, stage: high, tiles: 3}
      - {share: 40%, mode: follow, stage: high, tiles: 3, access: {capacity: 25Mbps, delay: 12ms, jitter: 2ms, loss: 0.3%}}
events:
  - {at: 3s, within: 1s, crash: busiest-transit, restart_after: 3s}
  - {at: 11s, within: 1s, pause: speaker-home, for: 3s}
  - {at: 19s, within: 1s, isolate: busiest, for: 3s}
  - {at: 27s, within: 1s, drain: busiest-transit, restart_after: 2s}
