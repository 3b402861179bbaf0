name: invented-39238
seed: 39238
regions: {ra: 3, rb: 3, rc: 5}
meetings:
  - name: main
    copies: 1
    senders: {ra: 2}
    attendees: {ra: 2, rc: 1}
    join_over: 425ms
    speaker: {every: 2.859s}
    media: {layers: [150kbps, 250kbps, 500kbps], fps: [15, 15, 15]}
    sender_turnover: 5.26s
    sender_access: {delay: 24ms, loss: 0.5%}
    views:
      - {share: 50%, mode: explicit, stage: medium, tiles: 2, tile_layer: medium, page_every: 5.629s}
      - {share: 50%, mode: follow, stage: none, tiles: 3, tile_layer: low}
trunks:
  - {between: [ra, rb], delay: 16ms, loss: 0.3%, burst: 3}
  - {between: [ra, rc], delay: 51ms}
events:
  - {at: 2.141s, partition: [[rb-2, ra-2], [ra-1]], one_way: true, for: 1.395s}
  - {at: 6.063s, trunk: [ra, rb], set: {loss: 100%}, for: 986ms}
  - {at: 9.363s, drain: busiest-transit, disk: old, restart_after: 1.062s}
duration: 13.663s
