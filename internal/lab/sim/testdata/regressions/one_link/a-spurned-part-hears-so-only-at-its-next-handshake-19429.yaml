name: invented-19429
seed: 19429
regions: {ra: 2, rb: 1, rc: 3}
meetings:
  - name: main
    copies: 1
    senders: {rc: 3}
    attendees: {ra: 2, rb: 2, rc: 1}
    join_over: 1.274s
    speaker: {every: 3.699s}
    media: {layers: [150kbps, 250kbps, 500kbps], fps: [15, 15, 15]}
    sender_access: {delay: 5ms, loss: 0%}
    views:
      - {share: 50%, mode: explicit, stage: medium, tiles: 1, tile_layer: medium}
      - {share: 50%, mode: explicit, stage: none, tiles: 2, tile_layer: low, page_every: 4.352s}
trunks:
  - {between: [ra, rb], delay: 46ms, loss: 0.3%, burst: 1}
  - {between: [ra, rc], delay: 36ms, loss: 1%, burst: 1, queue: 10ms}
events:
  - {at: 2.053s, crash: busiest, disk: old, restart_after: 494ms}
  - {at: 2.427s, crash: last-ack, restart_after: 499ms}
  - {at: 5.727s, partition: [[rb], [rc, ra]], one_way: false, for: 1.783s}
  - {at: 10.344s, partition: [[ra-1, rc-3], [ra-2, rc-1, rc-2]], one_way: false, for: 2.175s}
duration: 16.071s
