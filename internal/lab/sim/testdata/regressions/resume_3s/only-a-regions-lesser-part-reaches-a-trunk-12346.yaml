name: invented-12346
seed: 12346
regions: {ra: 2, rb: 1, rc: 4, rd: 2}
meetings:
  - name: main
    copies: 1
    senders: {ra: 1, rc: 2, rd: 1}
    attendees: {ra: 3, rb: 2, rc: 2, rd: 3}
    join_over: 1.077s
    speaker: {every: 2.315s}
    sender_access: {delay: 5ms, loss: 0%}
    views:
      - {share: 50%, mode: explicit, stage: high, tiles: 3, tile_layer: low}
      - {share: 50%, mode: explicit, stage: high, tiles: 3, tile_layer: medium, page_every: 3.371s, access: {delay: 7ms, loss: 1%}}
trunks:
  - {between: [ra, rb], delay: 5ms}
  - {between: [ra, rc], delay: 2ms, loss: 2%, burst: 1}
  - {between: [ra, rd], delay: 6ms}
events:
  - {at: 2.62s, partition: [[rd-1], [rd-2]], one_way: false, for: 341ms}
  - {at: 6.212s, partition: [[ra-1], [ra-2, rd-1, rd-2]], one_way: true, for: 3.964s}
  - {at: 10.205s, crash: random, disk: old, restart_after: 127ms}
duration: 14.505s
