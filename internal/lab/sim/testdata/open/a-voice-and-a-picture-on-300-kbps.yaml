name: a-voice-and-a-picture-on-300-kbps
seed: 7301171
regions: {ra: 3, rb: 2, rc: 5}
lan: {delay: 0s, loss: 0%}
meetings:
  - name: main
    copies: 1
    audio: {rate: 32kbps, voices: 3, murmur: 10%}
    senders: {ra: 1, rc: 1}
    attendees: {ra: 2, rb: 3, rc: 5}
    join_over: 592ms
    speaker: {every: 1.879s}
    media: {layers: [150kbps, 250kbps, 500kbps], fps: [15, 15, 15]}
    attendee_turnover: 100%
    views:
      - {share: 50%, mode: explicit, stage: none, tiles: 3, tile_layer: low, access: {delay: 12ms, loss: 0%}}
      - {share: 50%, mode: follow, stage: medium, tiles: 3, tile_layer: low, page_every: 2.476s}
trunks:
  - {between: [ra, rb], delay: 65ms, loss: 2%, burst: 1, reorder: 1%}
  - {between: [rb, rc], delay: 21ms, queue: 20ms}
events:
  - {at: 2.947s, trunk: [ra, rb], set: {capacity: 720kbps}, for: 3.459s}
  - {at: 6.612s, trunk: [ra, rb], set: {capacity: 300kbps}, for: 4.538s}
  - {at: 13.098s, partition: [[rb-1], [ra-2, rb-2, ra-3]], one_way: false, for: 4.157s}
duration: 19.956s
