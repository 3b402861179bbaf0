name: invented-10270
seed: 10270
regions: {ra: 1, rb: 4}
lan: {delay: 2ms, loss: 0.2%}
meetings:
  - name: main
    copies: 1
    senders: {ra: 2, rb: 1}
    attendees: {ra: 1, rb: 1}
    join_over: 498ms
    speaker: {every: 2.538s}
    media: {layers: [150kbps, 250kbps, 500kbps], fps: [15, 15, 15]}
    sender_access: {delay: 21ms, loss: 0%}
    views:
      - {share: 50%, mode: explicit, stage: high, tiles: 1, tile_layer: low}
      - {share: 50%, mode: explicit, stage: high, tiles: 2, tile_layer: low}
  - name: side
    copies: 1
    senders: {rb: 2}
    attendees: {ra: 1, rb: 2}
    join_over: 300ms
    speaker: {every: 2.637s}
    views:
      - {share: 50%, mode: follow, stage: high, tiles: 2, tile_layer: low, page_every: 4.599s, access: {delay: 29ms, loss: 1%}, keyframe_requests: 200ms}
      - {share: 50%, mode: follow, stage: high, tiles: 2, tile_layer: medium}
trunks:
  - {between: [ra, rb], delay: 50ms, loss: 0.3%, burst: 2, duplicate: 5%}
events:
  - {at: 2.867s, crash: rb-1, restart_after: 2.031s}
  - {at: 2.867s, crash: rb-2, restart_after: 2.217s}
  - {at: 2.867s, crash: rb-3, restart_after: 2.258s}
  - {at: 2.867s, crash: rb-4, restart_after: 2.167s}
  - {at: 8.494s, crash: ra-1, restart_after: 2.339s}
  - {at: 12.641s, drain: random, disk: kept, restart_after: 1.355s}
duration: 18.404s
