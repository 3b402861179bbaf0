name: invented-24199
seed: 24199
regions: {ra: 1, rb: 5}
meetings:
  - name: main
    copies: 1
    senders: {ra: 2, rb: 2}
    attendees: {ra: 2}
    join_over: 1.322s
    speaker: {every: 2.529s}
    media: {layers: [150kbps, 250kbps, 500kbps], fps: [15, 15, 15]}
    views:
      - {share: 50%, mode: follow, stage: medium, tiles: 1, tile_layer: low, page_every: 5.753s}
      - {share: 50%, mode: explicit, stage: high, tiles: 3, tile_layer: low, page_every: 2.227s}
trunks:
  - {between: [ra, rb], delay: 39ms, loss: 1%, burst: 2, reorder: 5%}
events:
  - {at: 2.462s, drain: busiest-transit, disk: kept, restart_after: 305ms}
  - {at: 5.762s, pause: last-ack, for: 3.963s}
  - {at: 5.762s, partition: [[rb-3, rb-2, rb-1], [rb-5, rb-4]], one_way: false, for: 4.383s}
duration: 13.999s
