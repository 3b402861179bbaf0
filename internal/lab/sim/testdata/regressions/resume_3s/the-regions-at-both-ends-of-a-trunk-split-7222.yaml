name: invented-7222
seed: 7222
regions: {ra: 2, rb: 3, rc: 5}
meetings:
  - name: small
    copies: 4
    senders: {rb: 1, rc: 1}
    attendees: {ra: 1, rb: 1}
    join_over: 739ms
    speaker: {every: 2.727s}
    media: {layers: [150kbps, 250kbps, 500kbps], fps: [15, 15, 15]}
    sender_turnover: 7.44s
    views:
      - {share: 50%, mode: explicit, stage: none, tiles: 2, tile_layer: low, page_every: 3.423s, access: {delay: 14ms, loss: 0.3%}, keyframe_requests: 200ms}
      - {share: 50%, mode: explicit, stage: none, tiles: 2, tile_layer: medium}
trunks:
  - {between: [ra, rb], delay: 38ms, loss: 1%, burst: 2, jitter: 3ms, capacity: 3240kbps}
  - {between: [ra, rc], delay: 49ms, loss: 2%, burst: 1, capacity: 3240kbps}
events:
  - {at: 1.497s, crash: speaker-home, disk: kept, restart_after: 2.874s}
  - {at: 6.624s, partition: [[rc-1, ra-1], [ra-2, rc-2, rc-5, rc-4, rc-3]], one_way: false, for: 2.452s}
duration: 11.65s
