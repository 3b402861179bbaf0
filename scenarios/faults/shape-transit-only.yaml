# The regions in the middle have no attendees or senders.
duration: 34s
regions: {a: 3, b: 2, c: 1, d: 3}
trunk_defaults: {jitter: 1ms, loss: 1%}
trunks:
  - {between: [a, b]}
  - {between: [b, d]}
  - {between: [a, c]}
  - {between: [c, d]}
meetings:
  - name: main
    attendees: {a: 50, d: 50}
    senders: {a: 3, d: 3}
    join_over: 3s
    views:
      - {share: 60%, mode: explicit, stage: high, tiles: 3}
      - {share: 40%, mode: follow, stage: high, tiles: 3, access: {capacity: 25Mbps, delay: 12ms, jitter: 2ms, loss: 0.3%}}
events:
  - {at: 3s, crash: b-1, restart_after: 3s}
  - {at: 10s, pause: b-2, for: 3s}
  - {at: 17s, crash: c-1, restart_after: 3s, disk: empty}
  - {at: 24s, partition: [[b], [a, c, d]], for: 4s}
