name: invented-18035
seed: 18035
regions: {ra: 1, rb: 1, rc: 4, rd: 3}
meetings:
  - name: main
    copies: 1
    senders: {rd: 2}
    attendees: {ra: 2, rb: 2, rc: 1, rd: 1}
    join_over: 425ms
    speaker: {every: 2.076s}
    media: {layers: [150kbps, 250kbps, 500kbps], fps: [15, 15, 15]}
    views:
      - {share: 50%, mode: follow, stage: medium, tiles: 1, tile_layer: low, page_every: 3.677s}
      - {share: 50%, mode: explicit, stage: none, tiles: 1, tile_layer: low}
trunks:
  - {between: [ra, rb], delay: 36ms, queue: 10ms}
  - {between: [ra, rc], delay: 36ms, duplicate: 1%}
  - {between: [ra, rd], delay: 36ms, loss: 2%, burst: 2}
events:
  - {at: 1.044s, partition: [[rd-3], [ra-1]], one_way: false, for: 1.798s}
  - {at: 5.917s, crash: busiest-transit, disk: kept, restart_after: 3.658s}
duration: 10.642s
