name: invented-2602
seed: 2602
regions: {ra: 1, rb: 1}
meetings:
  - name: main
    copies: 1
    senders: {ra: 6}
    attendees: {rb: 4}
    join_over: 865ms
    speaker: {every: 1.429s}
    media: {keyframe_ratio: 12}
    sender_access: {delay: 6ms, loss: 0%}
    views:
      - {share: 50%, mode: explicit, stage: high, tiles: 3, tile_layer: low, page_every: never, access: {}}
      - {share: 50%, mode: explicit, stage: high, tiles: 4, tile_layer: low, page_every: 4s, access: {capacity: 6946kbps, queue: 500ms, delay: 28ms, jitter: 10ms, loss: 2%}}
trunks:
  - {between: [ra, rb], delay: 22ms, loss: 1%, burst: 2, jitter: 4ms, duplicate: 5%, capacity: 13950kbps}
events:
  - {at: 1.882s, trunk: [ra, rb], set: {capacity: 1530kbps}, for: 1.515s}
  - {at: 3.397s, trunk: [ra, rb], set: {capacity: 2520kbps}, for: 2.509s}
  - {at: 5.906s, trunk: [ra, rb], set: {capacity: 5040kbps}, for: 1.447s}
  - {at: 7.353s, trunk: [ra, rb], set: {capacity: 2610kbps}, for: 1.556s}
duration: 11.909s
