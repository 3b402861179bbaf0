name: invented-4385
seed: 4385
regions: {ra: 2, rb: 1}
meetings:
  - name: main
    copies: 3
    senders: {ra: 2}
    attendees: {rb: 2}
    join_over: 1.24s
    speaker: {every: 3.379s}
    media: {keyframe_ratio: 12}
    sender_access: {delay: 25ms, loss: 0%}
    views:
      - {share: 50%, mode: explicit, stage: high, tiles: 1, tile_layer: low, page_every: never, access: {}}
      - {share: 50%, mode: follow, stage: high, tiles: 2, tile_layer: low, page_every: never, access: {capacity: 6014kbps, queue: 150ms, delay: 18ms, jitter: 4ms, loss: 1%}}
trunks:
  - {between: [ra, rb], delay: 53ms, jitter: 4ms}
events:
  - {at: 1.522s, trunk: [ra, rb], set: {capacity: 9450kbps}, for: 4.92s}
duration: 9.442s
