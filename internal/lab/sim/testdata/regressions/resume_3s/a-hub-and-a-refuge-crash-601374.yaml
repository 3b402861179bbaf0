name: a-hub-and-a-refuge-crash
seed: 601374
regions: {ra: 1, rb: 1, rc: 1}
lan: {delay: 1ms, loss: 1%}
meetings:
  - name: main
    copies: 1
    senders: {ra: 2}
    attendees: {ra: 3, rc: 3}
    join_over: 1.131s
    speaker: {every: 1.623s}
    media: {layers: [150kbps, 250kbps, 500kbps], fps: [15, 15, 15]}
    views:
      - {share: 50%, mode: follow, stage: high, tiles: 2, tile_layer: low}
      - {share: 50%, mode: explicit, stage: high, tiles: 1, tile_layer: low, page_every: 4.383s}
trunks:
  - {between: [ra, rb], delay: 63ms, loss: 0.3%, burst: 1, jitter: 4ms}
  - {between: [ra, rc], delay: 52ms, loss: 1%, burst: 2}
events:
  - {at: 2.576s, crash: random, disk: empty, restart_after: 4.758s}
  - {at: 8.513s, crash: last-ack, disk: old, restart_after: 3.294s}
  - {at: 8.728s, crash: busiest, restart_after: 536ms}
duration: 16.137s
