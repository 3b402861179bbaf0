name: invented-14554
seed: 14554
regions: {ra: 1, rb: 2, rc: 4, rd: 3}
meetings:
  - name: main
    copies: 1
    senders: {rd: 2}
    attendees: {ra: 2, rb: 1, rd: 1}
    join_over: 442ms
    speaker: {every: 2.056s}
    media: {layers: [150kbps, 250kbps, 500kbps], fps: [15, 15, 15]}
    views:
      - {share: 50%, mode: explicit, stage: high, tiles: 3, tile_layer: low, page_every: 5.413s}
      - {share: 50%, mode: explicit, stage: high, tiles: 1, tile_layer: low}
trunks:
  - {between: [ra, rb], delay: 24ms, loss: 1%, burst: 2}
  - {between: [rb, rc], delay: 24ms, loss: 1%, burst: 2, reorder: 1%}
  - {between: [rc, rd], delay: 24ms, loss: 2%, burst: 3}
  - {between: [ra, rd], delay: 24ms, jitter: 1ms, duplicate: 5%}
events:
  - {at: 1.771s, partition: [[rb-1, rd-3, rc-2, rc-4, rc-3], [rd-1, ra-1, rb-2, rc-1, rd-2]], one_way: true, for: 3.082s}
  - {at: 5.071s, isolate: busiest-transit, for: 1.661s}
duration: 10.227s
