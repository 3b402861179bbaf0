name: invented-119620
seed: 119620
regions: {ra: 2, rb: 2, rc: 2, rd: 2, re: 5, rf: 3}
meetings:
  - name: small
    copies: 4
    senders: {rb: 1, rd: 1}
    attendees: {rc: 1, rf: 1}
    join_over: 658ms
    speaker: {every: 3.826s}
    media: {layers: [150kbps, 250kbps, 500kbps], fps: [15, 15, 15]}
    views:
      - {share: 50%, mode: explicit, stage: high, tiles: 3, tile_layer: medium}
      - {share: 50%, mode: follow, stage: high, tiles: 1, tile_layer: medium}
trunks:
  - {between: [ra, rb], delay: 50ms, loss: 0.3%, burst: 2, reorder: 1%, capacity: 2640kbps}
  - {between: [rb, rc], delay: 50ms, loss: 0.3%, burst: 3, jitter: 4ms, capacity: 2400kbps}
  - {between: [rc, rd], delay: 50ms, loss: 2%, burst: 3, reorder: 5%, duplicate: 5%, capacity: 2040kbps}
  - {between: [rd, re], delay: 50ms, duplicate: 5%, capacity: 3000kbps}
  - {between: [re, rf], delay: 50ms, loss: 2%, burst: 1, capacity: 1800kbps}
events:
  - {at: 2.717s, trunk: [re, rf], set: {loss: 10%}, for: 2.057s}
  - {at: 6.017s, crash: rc-1, restart_after: 4.803s}
  - {at: 6.017s, crash: rc-2, restart_after: 4.701s}
  - {at: 14.034s, trunk: [re, rf], set: {capacity: 2880kbps}, for: 3.19s}
duration: 21.433s
