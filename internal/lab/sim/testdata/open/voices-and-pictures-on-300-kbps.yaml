name: voices-and-pictures-on-300-kbps
seed: 20281
regions: {ra: 4, rb: 3}
meetings:
  - name: main
    copies: 1
    audio: {rate: 32kbps, voices: 3, murmur: 10%}
    senders: {ra: 1, rb: 3}
    attendees: {ra: 3, rb: 3}
    join_over: 1.319s
    speaker: {every: 3.448s}
    media: {layers: [150kbps, 250kbps, 500kbps], fps: [15, 15, 15]}
    views:
      - {share: 50%, mode: explicit, stage: none, tiles: 2, tile_layer: medium, access: {delay: 3ms, loss: 1%}}
      - {share: 50%, mode: explicit, stage: high, tiles: 1, tile_layer: low}
trunks:
  - {between: [ra, rb], delay: 35ms, jitter: 1ms, duplicate: 5%, queue: 10ms}
events:
  - {at: 2.373s, trunk: [ra, rb], set: {capacity: 1620kbps}, for: 2.562s}
  - {at: 7.124s, trunk: [ra, rb], set: {capacity: 300kbps}, for: 4.261s}
duration: 14.342s
