# Every relay restarts during a cut that clients can cross.
duration: 20s
regions: {a: 3, b: 3, c: 3, d: 3}
trunk_defaults: {delay: 30ms, loss: 1%}
trunks: [{between: [a, b]}, {between: [b, c]}, {between: [c, d]}, {between: [d, a]}]
meetings:
  - name: main
    senders: {a: 1, b: 1, c: 1, d: 1}
    attendees: {a: 3, b: 3, c: 3, d: 3}
    join_over: 1s
    media: {layers: [150kbps], fps: [15]}
    views: [{share: 100%, mode: follow, stage: low, tiles: 3, tile_layer: low}]
events:
  - {at: 1s, partition: [[a, b], [c, d]], for: 15s}
  - {at: 6s, within: 1s, crash: all, restart_after: 1s}
