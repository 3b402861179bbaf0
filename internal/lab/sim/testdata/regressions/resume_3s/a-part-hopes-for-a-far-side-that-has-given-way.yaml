# A part's only links lead to one that has given way.
name: a-part-hopes-for-a-far-side-that-has-given-way
seed: 504626
regions: {ra: 3, rb: 3, rc: 3, rd: 5}
meetings:
  - name: main
    copies: 1
    senders: {ra: 3, rd: 1}
    attendees: {rb: 1, rc: 3, rd: 4}
    join_over: 796ms
    speaker: {every: 3.767s}
    sender_access: {delay: 21ms, loss: 0%}
    views:
      - {share: 50%, mode: follow, stage: high, tiles: 3, tile_layer: medium}
      - {share: 50%, mode: explicit, stage: high, tiles: 2, tile_layer: low}
  - name: side
    copies: 1
    senders: {ra: 1, rd: 1}
    attendees: {ra: 2, rb: 3, rc: 1, rd: 1}
    join_over: 1.076s
    speaker: {every: 2.803s}
    media: {layers: [150kbps, 250kbps, 500kbps], fps: [15, 15, 15]}
    sender_turnover: 5.167s
    sender_access: {delay: 22ms, loss: 0.5%}
    views:
      - {share: 50%, mode: explicit, stage: high, tiles: 2, tile_layer: low, page_every: 4.397s}
      - {share: 50%, mode: explicit, stage: high, tiles: 3, tile_layer: low, access: {delay: 29ms, loss: 0.3%}}
trunks:
  - {between: [ra, rb], delay: 64ms, jitter: 3ms}
  - {between: [ra, rc], delay: 72ms, loss: 1%, burst: 1, jitter: 3ms, reorder: 1%, duplicate: 1%}
  - {between: [ra, rd], delay: 34ms, queue: 500ms}
events:
  - {at: 1240ms, partition: [[ra-2, rb-1, rb-3], [ra-1, ra-3, rb-2]], one_way: false, for: 2194ms}
duration: 4940ms
