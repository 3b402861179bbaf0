name: invented-16595
seed: 16595
regions: {ra: 1, rb: 3, rc: 1, rd: 3, re: 4, rf: 3}
meetings:
  - name: small
    copies: 5
    senders: {rc: 2}
    attendees: {ra: 1, rb: 1}
    join_over: 342ms
    speaker: {every: 3.968s}
    media: {layers: [150kbps, 250kbps, 500kbps], fps: [15, 15, 15]}
    views:
      - {share: 50%, mode: explicit, stage: medium, tiles: 2, tile_layer: low, access: {delay: 12ms, loss: 0%}}
      - {share: 50%, mode: explicit, stage: high, tiles: 2, tile_layer: medium}
trunks:
  - {between: [ra, rb], delay: 14ms, loss: 2%, burst: 1, duplicate: 5%, queue: 200ms, capacity: 3600kbps}
  - {between: [rb, rc], delay: 66ms, loss: 2%, burst: 1, reorder: 1%, capacity: 4350kbps}
  - {between: [rc, rd], delay: 59ms, jitter: 3ms, queue: 500ms, capacity: 2400kbps}
  - {between: [rd, re], delay: 54ms, loss: 1%, burst: 2, jitter: 1ms, reorder: 5%, queue: 500ms, capacity: 4500kbps}
  - {between: [re, rf], delay: 79ms, loss: 1%, burst: 1, jitter: 4ms, duplicate: 1%, capacity: 3600kbps}
  - {between: [ra, rf], delay: 45ms, jitter: 4ms, capacity: 2250kbps}
events:
  - {at: 1.452s, partition: [[rf-3, rf-1], [ra-1]], one_way: true, for: 846ms}
  - {at: 4.752s, crash: rc-1, restart_after: 995ms}
duration: 9.052s
