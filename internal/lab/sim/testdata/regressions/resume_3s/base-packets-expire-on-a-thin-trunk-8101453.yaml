# Large keyframes keep a thin trunk's queue long. Each base packet that was dropped there drew another keyframe.
name: invented-8101453
seed: 8101453
regions: {ra: 2, rb: 2, rc: 1}
meetings:
  - name: main
    copies: 1
    senders: {ra: 3}
    attendees: {rb: 2, rc: 2}
    join_over: 325ms
    speaker: {every: 3.251s}
    media: {keyframe_ratio: 12}
    sender_access: {delay: 13ms, loss: 0%}
    views:
      - {share: 50%, mode: explicit, stage: high, tiles: 2, tile_layer: low, page_every: never, access: {}}
      - {share: 50%, mode: follow, stage: high, tiles: 3, tile_layer: low, page_every: 4s, access: {capacity: 6272kbps, queue: 50ms, delay: 9ms, jitter: 7ms, loss: 2%}}
trunks:
  - {between: [ra, rb], delay: 40ms, reorder: 1%, queue: 500ms, capacity: 300kbps}
  - {between: [rb, rc], delay: 5ms, loss: 0.3%, burst: 2}
events:
  - {at: 2.164s, trunk: [ra, rb], set: {capacity: 300kbps}, for: 2.043s}
  - {at: 4.207s, trunk: [ra, rb], set: {capacity: 3285kbps}, for: 2.726s}
  - {at: 6.933s, trunk: [ra, rb], set: {capacity: 990kbps}, for: 2.456s}
  - {at: 9.389s, trunk: [ra, rb], set: {capacity: 765kbps}, for: 1.052s}
duration: 13.441s
