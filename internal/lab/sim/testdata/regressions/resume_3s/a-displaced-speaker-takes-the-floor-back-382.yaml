name: invented-382
seed: 382
regions: {ra: 1, rb: 5, rc: 1}
lan: {delay: 1ms, loss: 0.2%}
meetings:
  - name: main
    copies: 1
    senders: {rb: 1, rc: 1}
    attendees: {rb: 5, rc: 3}
    join_over: 545ms
    speaker: {every: 3.551s}
    sender_turnover: 4.153s
    sender_access: {delay: 19ms, loss: 0.5%}
    views:
      - {share: 50%, mode: explicit, stage: none, tiles: 3, tile_layer: low}
      - {share: 50%, mode: explicit, stage: high, tiles: 3, tile_layer: medium}
trunks:
  - {between: [ra, rb], delay: 16ms, loss: 0.3%, burst: 2, reorder: 1%}
  - {between: [ra, rc], delay: 16ms, loss: 1%, burst: 2}
events:
  - {at: 2.787s, pause: busiest, for: 1.345s}
  - {at: 7.031s, pause: busiest-transit, for: 1.21s}
  - {at: 10.331s, trunk: [ra, rc], set: {loss: 100%}, for: 861ms}
  - {at: 11.879s, trunk: [ra, rc], set: {loss: 100%}, for: 411ms}
  - {at: 13.444s, trunk: [ra, rc], set: {loss: 100%}, for: 477ms}
  - {at: 14.937s, trunk: [ra, rc], set: {loss: 100%}, for: 501ms}
duration: 19.237s
