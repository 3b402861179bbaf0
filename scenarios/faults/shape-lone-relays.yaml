# Regions of one relay, whose sessions are kept with their neighbours.
duration: 36s
regions: {a: 1, b: 1, c: 1, d: 1}
trunk_defaults: {jitter: 1ms, loss: 1%}
trunks:
  - {between: [a, b]}
  - {between: [b, c]}
  - {between: [c, d]}
  - {between: [d, a]}
meetings:
  - name: main
    attendees: {a: 25, b: 25, c: 25, d: 25}
    senders: {a: 2, b: 1, c: 2, d: 1}
    join_over: 3s
    views:
      - {share: 60%, mode: explicit, stage: high, tiles: 3}
      - {share: 40%, mode: follow, stage: high, tiles: 3, access: {capacity: 25Mbps, delay: 12ms, jitter: 2ms, loss: 0.3%}}
events:
  - {at: 3s, within: 1s, crash: busiest-transit, restart_after: 3s}
  - {at: 11s, within: 1s, pause: speaker-home, for: 3s}
  - {at: 19s, within: 1s, isolate: busiest, for: 3s}
  - {at: 27s, within: 1s, drain: busiest-transit, restart_after: 2s}
