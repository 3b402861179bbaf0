name: invented-12260
seed: 12260
regions: {ra: 2, rb: 4}
meetings:
  - name: small
    copies: 3
    senders: {rb: 2}
    attendees: {rb: 2}
    join_over: 352ms
    speaker: {every: 1.641s}
    media: {layers: [150kbps, 250kbps, 500kbps], fps: [15, 15, 15]}
    attendee_turnover: 100%
    sender_turnover: 6.07s
    views:
      - {share: 50%, mode: explicit, stage: high, tiles: 1, tile_layer: low, page_every: 3.449s, access: {delay: 14ms, loss: 1%}}
      - {share: 50%, mode: explicit, stage: medium, tiles: 1, tile_layer: low}
trunks:
  - {between: [ra, rb], delay: 25ms, queue: 500ms, capacity: 1620kbps}
events:
  - {at: 1.39s, isolate: busiest, for: 1.261s}
  - {at: 6.05s, partition: [[ra-1, ra-2, rb-2], [rb-4, rb-1, rb-3]], one_way: false, for: 4.764s}
  - {at: 12.821s, trunk: [ra, rb], set: {capacity: 990kbps}, for: 5.17s}
duration: 20.364s
