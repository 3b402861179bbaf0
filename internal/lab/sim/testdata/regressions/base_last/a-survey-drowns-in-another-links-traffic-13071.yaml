name: invented-13071
seed: 13071
regions: {ra: 2, rb: 3, rc: 3}
meetings:
  - name: small
    copies: 4
    senders: {ra: 1, rb: 1}
    attendees: {rb: 1, rc: 1}
    join_over: 668ms
    speaker: {every: 2.184s}
    media: {layers: [150kbps, 250kbps, 500kbps], fps: [15, 15, 15]}
    views:
      - {share: 50%, mode: follow, stage: high, tiles: 1, tile_layer: low, page_every: 4.261s, access: {delay: 12ms, loss: 0.3%}}
      - {share: 50%, mode: follow, stage: high, tiles: 1, tile_layer: low, page_every: 3.39s}
trunks:
  - {between: [ra, rb], delay: 5ms, duplicate: 1%, queue: 500ms, capacity: 2520kbps}
  - {between: [rb, rc], delay: 5ms, loss: 1%, burst: 1, queue: 20ms, capacity: 2880kbps}
events:
  - {at: 2.298s, trunk: [rb, rc], set: {reorder: 20%, duplicate: 20%}, for: 3.52s}
  - {at: 8.982s, drain: last-ack, disk: old, restart_after: 462ms}
duration: 13.451s
