name: invented-15313
seed: 15313
regions: {ra: 1, rb: 1, rc: 2}
meetings:
  - name: main
    copies: 1
    senders: {ra: 1, rb: 3}
    attendees: {ra: 1, rb: 3}
    join_over: 1.38s
    speaker: {every: 3.906s}
    media: {layers: [150kbps, 250kbps, 500kbps], fps: [15, 15, 15]}
    sender_turnover: 7.726s
    views:
      - {share: 50%, mode: follow, stage: high, tiles: 3, tile_layer: low, page_every: 3.014s}
      - {share: 50%, mode: explicit, stage: high, tiles: 1, tile_layer: medium, access: {delay: 21ms, loss: 1%}}
trunks:
  - {between: [ra, rb], delay: 37ms, duplicate: 5%}
  - {between: [rb, rc], delay: 32ms, loss: 0.3%, burst: 3, jitter: 5ms}
  - {between: [ra, rc], delay: 22ms, jitter: 1ms, queue: 10ms}
events:
  - {at: 2.43s, crash: random, disk: empty, restart_after: 470ms}
  - {at: 2.636s, crash: busiest-transit, restart_after: 785ms}
  - {at: 6.857s, trunk: [rb, rc], set: {capacity: 420kbps}, for: 3.184s}
duration: 13.326s
