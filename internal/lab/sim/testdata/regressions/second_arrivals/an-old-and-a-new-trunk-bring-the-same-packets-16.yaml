name: invented-16
seed: 16
regions: {ra: 2, rb: 3, rc: 3}
lan: {delay: 1ms, loss: 1%}
meetings:
  - name: main
    copies: 1
    senders: {rb: 1, rc: 1}
    attendees: {ra: 3, rb: 1, rc: 2}
    join_over: 720ms
    speaker: {every: 3.636s}
    media: {layers: [150kbps, 250kbps, 500kbps], fps: [15, 15, 15]}
    sender_turnover: 8.11s
    views:
      - {share: 50%, mode: explicit, stage: high, tiles: 1, tile_layer: low}
      - {share: 50%, mode: explicit, stage: medium, tiles: 2, tile_layer: low}
trunks:
  - {between: [ra, rb], delay: 80ms}
  - {between: [rb, rc], delay: 51ms, loss: 1%, burst: 1, duplicate: 5%}
  - {between: [ra, rc], delay: 70ms, loss: 1%, burst: 1, reorder: 1%, duplicate: 1%}
events:
  - {at: 1.406s, crash: last-ack, disk: kept, restart_after: 587ms}
  - {at: 1.768s, crash: random, restart_after: 301ms}
  - {at: 5.068s, partition: [[rb-1], [rb-3, rb-2]], one_way: false, for: 820ms}
  - {at: 5.068s, partition: [[rc-2, rc-1], [rc-3]], one_way: false, for: 820ms}
  - {at: 8.437s, trunk: [ra, rb], set: {loss: 100%}, for: 2.398s}
duration: 15.294s
