name: invented-8800368
seed: 8800368
regions: {ra: 4, rb: 3}
meetings:
  - name: main
    copies: 1
    audio: {rate: 32kbps, voices: 3, murmur: 10%}
    senders: {rb: 4}
    attendees: {ra: 5, rb: 1}
    join_over: 946ms
    speaker: {every: 1.766s}
    media: {layers: [150kbps, 250kbps, 500kbps], fps: [15, 15, 15]}
    views:
      - {share: 50%, mode: explicit, stage: high, tiles: 2, tile_layer: low, access: {delay: 22ms, loss: 1%}}
      - {share: 50%, mode: follow, stage: high, tiles: 2, tile_layer: low, access: {delay: 1ms, loss: 0%}}
trunks:
  - {between: [ra, rb], delay: 37ms}
events:
  - {at: 1.143s, trunk: [ra, rb], set: {capacity: 300kbps}, for: 2.539s}
  - {at: 5.083s, trunk: [ra, rb], set: {capacity: 300kbps}, for: 3.178s}
  - {at: 9.181s, crash: random, disk: old, restart_after: 1.388s}
  - {at: 9.407s, crash: speaker-home, restart_after: 740ms}
duration: 13.707s
