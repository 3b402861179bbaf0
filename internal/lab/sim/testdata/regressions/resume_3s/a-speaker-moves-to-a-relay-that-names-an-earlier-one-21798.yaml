name: invented-21798
seed: 21798
regions: {ra: 3, rb: 3, rc: 1, rd: 1}
meetings:
  - name: main
    copies: 1
    senders: {ra: 2, rb: 1, rd: 1}
    attendees: {ra: 2, rb: 3, rd: 3}
    join_over: 1.057s
    speaker: {every: 3.745s}
    views:
      - {share: 50%, mode: explicit, stage: medium, tiles: 3, tile_layer: low}
      - {share: 50%, mode: follow, stage: high, tiles: 3, tile_layer: medium}
  - name: side
    copies: 1
    senders: {rc: 1}
    attendees: {rb: 4, rc: 1, rd: 2}
    join_over: 498ms
    speaker: {every: 3.945s}
    media: {layers: [150kbps, 250kbps, 500kbps], fps: [15, 15, 15]}
    attendee_turnover: 100%
    sender_turnover: 8.357s
    views:
      - {share: 50%, mode: explicit, stage: medium, tiles: 1, tile_layer: medium}
      - {share: 50%, mode: follow, stage: high, tiles: 3, tile_layer: low}
trunks:
  - {between: [ra, rb], delay: 35ms, loss: 0.3%, burst: 3, reorder: 1%}
  - {between: [rb, rc], delay: 6ms, loss: 1%, burst: 3, reorder: 1%}
  - {between: [rc, rd], delay: 38ms, loss: 0.3%, burst: 1, jitter: 2ms, reorder: 5%}
events:
  - {at: 2.041s, trunk: [rc, rd], set: {reorder: 20%, duplicate: 20%}, for: 3.9s}
  - {at: 5.942s, trunk: [rb, rc], set: {loss: 100%}, for: 4.879s}
  - {at: 11.757s, crash: last-ack, disk: kept, restart_after: 1.833s}
  - {at: 12.25s, crash: busiest, restart_after: 437ms}
duration: 17.628s
