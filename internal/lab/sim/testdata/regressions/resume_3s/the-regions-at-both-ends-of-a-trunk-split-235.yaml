name: invented-235
seed: 235
regions: {ra: 2, rb: 2}
meetings:
  - name: small
    copies: 4
    senders: {ra: 2}
    attendees: {ra: 1, rb: 1}
    join_over: 1.23s
    speaker: {every: 2.545s}
    media: {layers: [150kbps, 250kbps, 500kbps], fps: [15, 15, 15]}
    attendee_turnover: 100%
    sender_access: {delay: 3ms, loss: 0.5%}
    views:
      - {share: 50%, mode: explicit, stage: high, tiles: 1, tile_layer: low, access: {delay: 4ms, loss: 0%}}
      - {share: 50%, mode: explicit, stage: high, tiles: 1, tile_layer: low, page_every: 2.878s}
trunks:
  - {between: [ra, rb], delay: 21ms, loss: 1%, burst: 2, jitter: 5ms, capacity: 3000kbps}
events:
  - {at: 1.299s, partition: [[ra-2], [ra-1]], one_way: false, for: 1.75s}
  - {at: 1.299s, partition: [[rb-1], [rb-2]], one_way: false, for: 1.75s}
  - {at: 4.599s, trunk: [ra, rb], set: {capacity: 2400kbps}, for: 3.015s}
  - {at: 8.501s, trunk: [ra, rb], set: {capacity: 1440kbps}, for: 2.605s}
duration: 12.801s
