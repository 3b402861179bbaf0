name: invented-22181
seed: 22181
regions: {ra: 3, rb: 5}
meetings:
  - name: main
    copies: 1
    senders: {ra: 2, rb: 2}
    attendees: {ra: 1, rb: 1}
    join_over: 671ms
    speaker: {every: 1.546s}
    media: {layers: [150kbps, 250kbps, 500kbps], fps: [15, 15, 15]}
    sender_access: {delay: 19ms, loss: 0.5%}
    views:
      - {share: 50%, mode: explicit, stage: none, tiles: 2, tile_layer: low, access: {delay: 29ms, loss: 0.3%}}
      - {share: 50%, mode: follow, stage: high, tiles: 3, tile_layer: medium}
trunks:
  - {between: [ra, rb], delay: 41ms, loss: 1%, burst: 1, jitter: 3ms, duplicate: 1%, queue: 10ms}
events:
  - {at: 1.772s, crash: speaker-home, disk: empty, restart_after: 2.927s}
  - {at: 5.213s, trunk: [ra, rb], set: {loss: 100%}, for: 534ms}
  - {at: 8.513s, partition: [[ra-1], [ra-3, ra-2]], one_way: true, for: 4.461s}
  - {at: 8.513s, partition: [[rb-4, rb-3, rb-2, rb-1], [rb-5]], one_way: true, for: 4.461s}
duration: 16.439s
