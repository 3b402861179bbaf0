name: invented-2615
seed: 2615
regions: {ra: 1, rb: 1, rc: 1}
meetings:
  - name: main
    copies: 1
    senders: {ra: 1, rb: 1, rc: 1}
    attendees: {ra: 3, rb: 3}
    join_over: 977ms
    speaker: {every: 2.392s}
    media: {layers: [150kbps, 250kbps, 500kbps], fps: [15, 15, 15]}
    sender_access: {delay: 15ms, loss: 0%}
    views:
      - {share: 50%, mode: explicit, stage: high, tiles: 3, tile_layer: low, access: {delay: 12ms, loss: 1%}}
      - {share: 50%, mode: explicit, stage: high, tiles: 2, tile_layer: low, page_every: 4.85s}
  - name: side
    copies: 1
    senders: {rc: 2}
    attendees: {ra: 3, rb: 3, rc: 1}
    join_over: 542ms
    speaker: {every: 2.245s}
    media: {layers: [150kbps, 250kbps, 500kbps], fps: [15, 15, 15]}
    views:
      - {share: 50%, mode: follow, stage: high, tiles: 2, tile_layer: low, page_every: 2.721s}
      - {share: 50%, mode: follow, stage: high, tiles: 1, tile_layer: low}
trunks:
  - {between: [ra, rb], delay: 23ms, loss: 1%, burst: 1, jitter: 4ms, reorder: 5%}
  - {between: [rb, rc], delay: 23ms}
events:
  - {at: 2.542s, drain: last-ack, disk: old, restart_after: 2.703s}
  - {at: 7.772s, crash: speaker-home, disk: old, restart_after: 2.421s}
  - {at: 8.123s, crash: busiest-transit, restart_after: 60ms}
  - {at: 12.644s, partition: [[rb-1], [ra-1]], one_way: true, for: 353ms}
duration: 16.944s
