name: invented-67
seed: 67
regions: {ra: 5, rb: 1, rc: 2, rd: 2}
lan: {delay: 0s, loss: 1%}
meetings:
  - name: small
    copies: 5
    senders: {rc: 1, rd: 1}
    attendees: {ra: 1, rc: 1}
    join_over: 986ms
    speaker: {every: 1.874s}
    media: {layers: [150kbps, 250kbps, 500kbps], fps: [15, 15, 15]}
    sender_turnover: 8.136s
    views:
      - {share: 50%, mode: follow, stage: medium, tiles: 3, tile_layer: low}
      - {share: 50%, mode: explicit, stage: none, tiles: 3, tile_layer: low, page_every: 3.408s}
trunks:
  - {between: [ra, rb], delay: 11ms, jitter: 1ms, capacity: 2700kbps}
  - {between: [rb, rc], delay: 45ms, loss: 1%, burst: 3, capacity: 3750kbps, policer: 236kB}
  - {between: [rc, rd], delay: 22ms, loss: 2%, burst: 3, jitter: 3ms, capacity: 3900kbps}
  - {between: [ra, rd], delay: 42ms, capacity: 2700kbps}
events:
  - {at: 2.984s, trunk: [ra, rd], set: {loss: 5%, burst: 5}, for: 4.758s}
  - {at: 8.918s, stutter: busiest-transit, stop: 420ms, run: 4ms, for: 4.691s}
  - {at: 15.735s, stutter: busiest, stop: 169ms, run: 347ms, for: 2.021s}
  - {at: 16.02s, crash: busiest-transit, restart_after: 1.255s}
duration: 20.32s
