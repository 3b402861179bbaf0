name: a-voice-beside-a-picture-on-300-kbps
seed: 20394
regions: {ra: 1, rb: 4, rc: 3}
lan: {delay: 2ms, loss: 0%}
meetings:
  - name: main
    copies: 1
    audio: {rate: 32kbps, voices: 3, murmur: 10%}
    senders: {ra: 1, rc: 1}
    attendees: {ra: 2, rb: 2, rc: 2}
    join_over: 521ms
    speaker: {every: 1.654s}
    views:
      - {share: 50%, mode: explicit, stage: high, tiles: 2, tile_layer: low, page_every: 4.909s}
      - {share: 50%, mode: follow, stage: high, tiles: 3, tile_layer: low, page_every: 3.348s}
trunks:
  - {between: [ra, rb], delay: 19ms, loss: 2%, burst: 1, duplicate: 5%}
  - {between: [ra, rc], delay: 19ms, loss: 1%, burst: 3, jitter: 3ms, queue: 10ms}
events:
  - {at: 1.061s, crash: random, disk: old, restart_after: 394ms}
  - {at: 1.262s, crash: last-ack, restart_after: 3.321s}
  - {at: 4.955s, trunk: [ra, rc], set: {capacity: 750kbps}, for: 2.044s}
  - {at: 8.255s, trunk: [ra, rc], set: {capacity: 300kbps}, for: 4.54s}
duration: 15.585s
