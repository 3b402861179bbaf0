name: invented-3678
seed: 3678
regions: {ra: 2, rb: 1, rc: 1}
lan: {delay: 2ms, loss: 1%}
meetings:
  - name: small
    copies: 4
    senders: {ra: 1, rc: 1}
    attendees: {rb: 1, rc: 1}
    join_over: 310ms
    speaker: {every: 2.702s}
    media: {layers: [150kbps, 250kbps, 500kbps], fps: [15, 15, 15]}
    views:
      - {share: 50%, mode: explicit, stage: high, tiles: 3, tile_layer: medium}
      - {share: 50%, mode: explicit, stage: high, tiles: 1, tile_layer: low, access: {delay: 5ms, loss: 0%}}
trunks:
  - {between: [ra, rb], delay: 49ms, loss: 2%, burst: 2, jitter: 3ms, capacity: 1920kbps}
  - {between: [ra, rc], delay: 11ms, loss: 2%, burst: 2, jitter: 1ms, duplicate: 1%, capacity: 3360kbps}
events:
  - {at: 2.442s, pause: speaker-home, for: 782ms}
  - {at: 5.742s, partition: [[ra-1], [ra-2, rc-1]], one_way: false, for: 4.58s}
duration: 14.044s
