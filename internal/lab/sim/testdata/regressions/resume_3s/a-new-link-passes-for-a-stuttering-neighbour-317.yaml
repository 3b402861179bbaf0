name: invented-317
seed: 317
regions: {ra: 2, rb: 1}
meetings:
  - name: main
    copies: 1
    senders: {ra: 3, rb: 1}
    attendees: {ra: 2, rb: 3}
    join_over: 957ms
    speaker: {every: 3.661s}
    media: {layers: [150kbps, 250kbps, 500kbps], fps: [15, 15, 15]}
    sender_access: {delay: 3ms, loss: 0%}
    views:
      - {share: 50%, mode: explicit, stage: high, tiles: 1, tile_layer: medium, page_every: 3.666s, access: {delay: 12ms, loss: 0.3%}}
      - {share: 50%, mode: explicit, stage: none, tiles: 2, tile_layer: low}
  - name: side
    copies: 1
    senders: {rb: 1}
    attendees: {ra: 1, rb: 3}
    join_over: 690ms
    speaker: {every: 2.141s}
    media: {layers: [150kbps, 250kbps, 500kbps], fps: [15, 15, 15]}
    views:
      - {share: 50%, mode: explicit, stage: high, tiles: 1, tile_layer: low, access: {delay: 21ms, loss: 0%}}
      - {share: 50%, mode: explicit, stage: high, tiles: 2, tile_layer: medium}
trunks:
  - {between: [ra, rb], delay: 56ms, jitter: 4ms}
events:
  - {at: 3s, throttle: ra, to: 200%, for: 6.248s}
  - {at: 11.672s, stutter: busiest-transit, stop: 859ms, run: 18ms, for: 3.297s}
  - {at: 17.771s, stutter: busiest, stop: 572ms, run: 5ms, for: 1.839s}
duration: 22.071s
