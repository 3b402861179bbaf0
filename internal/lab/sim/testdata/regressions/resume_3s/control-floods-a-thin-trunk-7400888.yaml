name: control-floods-a-thin-trunk
seed: 7400888
regions: {ra: 2, rb: 2}
meetings:
  - name: main
    copies: 1
    senders: {ra: 1, rb: 1}
    attendees: {ra: 2, rb: 2}
    join_over: 1.403s
    speaker: {every: 3.442s}
    media: {keyframe_ratio: 6}
    sender_access: {delay: 25ms, loss: 0%}
    views:
      - {share: 50%, mode: explicit, stage: high, tiles: 2, tile_layer: low, page_every: never, access: {}}
      - {share: 50%, mode: follow, stage: high, tiles: 3, tile_layer: low, page_every: never, access: {capacity: 2421kbps, queue: 500ms, delay: 39ms, jitter: 7ms, loss: 0.3%}}
trunks:
  - {between: [ra, rb], delay: 56ms, queue: 500ms}
events:
  - {at: 2.433s, trunk: [ra, rb], set: {capacity: 660kbps}, for: 2.701s}
  - {at: 5.134s, trunk: [ra, rb], set: {capacity: 2190kbps}, for: 1.864s}
  - {at: 6.998s, trunk: [ra, rb], set: {capacity: 5130kbps}, for: 2.144s}
  - {at: 9.142s, trunk: [ra, rb], set: {capacity: 300kbps}, for: 2.517s}
duration: 14.659s
