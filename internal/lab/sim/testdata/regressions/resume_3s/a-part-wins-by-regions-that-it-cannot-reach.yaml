# Two parts of a region have links to the same neighbours, but behind one of them the next trunk is cut.
name: a-part-wins-by-regions-that-it-cannot-reach
seed: 500714
regions: {ra: 5, rb: 3, rc: 3, rd: 4, re: 5, rf: 5}
meetings:
  - name: main
    copies: 1
    senders: {rc: 1, re: 1, rf: 1}
    attendees: {ra: 3, rb: 1, rc: 3, re: 5}
    join_over: 452ms
    speaker: {every: 3.932s}
    media: {layers: [150kbps, 250kbps, 500kbps], fps: [15, 15, 15]}
    views:
      - {share: 50%, mode: explicit, stage: high, tiles: 2, tile_layer: low}
      - {share: 50%, mode: follow, stage: medium, tiles: 2, tile_layer: medium, page_every: 2.402s, access: {delay: 26ms, loss: 0%}}
trunks:
  - {between: [ra, rb], delay: 8ms, loss: 2%, burst: 1, reorder: 1%}
  - {between: [rb, rc], delay: 8ms, queue: 500ms}
  - {between: [rc, rd], delay: 8ms}
  - {between: [rd, re], delay: 8ms, loss: 0.3%, burst: 1}
  - {between: [re, rf], delay: 8ms, loss: 1%, burst: 2, jitter: 5ms, reorder: 5%}
events:
  - {at: 1345ms, partition: [[ra-1, rc-2, rc-3, rd-1, rd-3, rd-4, re-1, re-3, re-4, rf-1, rf-3], [ra-2, ra-3, ra-5, rb-1, rb-2, rb-3, rc-1, rd-2, re-5, rf-2, rf-4, rf-5]], one_way: false, for: 3200ms}
duration: 5045ms
