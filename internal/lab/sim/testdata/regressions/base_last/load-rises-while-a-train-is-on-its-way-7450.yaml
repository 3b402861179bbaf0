name: invented-7450
seed: 7450
regions: {ra: 1, rb: 3, rc: 2}
lan: {delay: 2ms, loss: 0%}
meetings:
  - name: main
    copies: 1
    senders: {ra: 1, rc: 1}
    attendees: {ra: 1, rb: 1, rc: 2}
    join_over: 1.128s
    speaker: {every: 3.416s}
    views:
      - {share: 50%, mode: follow, stage: high, tiles: 1, tile_layer: low}
      - {share: 50%, mode: follow, stage: high, tiles: 3, tile_layer: medium}
trunks:
  - {between: [ra, rb], delay: 38ms, jitter: 4ms}
  - {between: [ra, rc], delay: 79ms, loss: 0.3%, burst: 1}
events:
  - {at: 2.723s, isolate: busiest-transit, for: 2.142s}
  - {at: 6.023s, trunk: [ra, rc], set: {capacity: 300kbps}, for: 5.957s}
  - {at: 14.237s, crash: random, disk: kept, restart_after: 3.259s}
duration: 20.411s
