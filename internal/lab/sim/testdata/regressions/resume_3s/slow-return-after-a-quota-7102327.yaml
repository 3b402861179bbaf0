# A relay keeps its viewers given up for almost 3 s after its quota has ended.
name: slow-return-after-a-quota
seed: 7102327
regions: {ra: 3, rb: 3}
lan: {delay: 0s, loss: 1%}
meetings:
  - name: main
    copies: 1
    senders: {ra: 2, rb: 2}
    attendees: {ra: 3, rb: 4}
    join_over: 1.239s
    speaker: {every: 2.391s}
    media: {layers: [150kbps, 250kbps, 500kbps], fps: [15, 15, 15]}
    views:
      - {share: 50%, mode: explicit, stage: high, tiles: 2, tile_layer: medium, page_every: 3.908s}
      - {share: 50%, mode: explicit, stage: medium, tiles: 1, tile_layer: low, page_every: 3.854s}
trunks:
  - {between: [ra, rb], delay: 57ms, loss: 2%, burst: 1, queue: 10ms}
events:
  - {at: 3s, throttle: rb, to: 29%, for: 3.786s}
  - {at: 7.429s, throttle: busiest, to: 169%, for: 4.031s}
  - {at: 13.326s, throttle: ra, to: 182%, for: 6.833s}
  - {at: 15.237s, crash: random, restart_after: 3.785s}
duration: 24.36s
