name: invented-104484
seed: 104484
regions: {ra: 1, rb: 4, rc: 5}
meetings:
  - name: small
    copies: 3
    senders: {rb: 2}
    attendees: {rb: 1, rc: 1}
    join_over: 384ms
    speaker: {every: 3.082s}
    media: {layers: [150kbps, 250kbps, 500kbps], fps: [15, 15, 15]}
    attendee_turnover: 100%
    views:
      - {share: 50%, mode: follow, stage: medium, tiles: 1, tile_layer: medium, page_every: 3.803s}
      - {share: 50%, mode: explicit, stage: medium, tiles: 3, tile_layer: low}
trunks:
  - {between: [ra, rb], delay: 58ms, jitter: 4ms, duplicate: 1%, capacity: 2250kbps}
  - {between: [rb, rc], delay: 74ms, duplicate: 5%, capacity: 1440kbps}
  - {between: [ra, rc], delay: 49ms, loss: 1%, burst: 1, capacity: 1980kbps}
events:
  - {at: 2.068s, trunk: [rb, rc], set: {loss: 3%, burst: 10}, for: 1.426s}
  - {at: 6.562s, pause: last-ack, for: 387ms}
  - {at: 9.862s, crash: busiest-transit, disk: old, restart_after: 99ms}
  - {at: 9.937s, crash: busiest-transit, restart_after: 1.081s}
duration: 14.237s
