name: invented-1117
seed: 1117
regions: {ra: 2, rb: 1}
meetings:
  - name: main
    copies: 1
    senders: {ra: 4, rb: 1}
    attendees: {rb: 4}
    join_over: 560ms
    speaker: {every: 1.669s}
    media: {keyframe_ratio: 6}
    sender_access: {delay: 13ms, loss: 0%}
    views:
      - {share: 50%, mode: explicit, stage: high, tiles: 3, tile_layer: medium, page_every: never, access: {}}
      - {share: 50%, mode: explicit, stage: high, tiles: 4, tile_layer: medium, page_every: never, access: {capacity: 1042kbps, queue: 30ms, delay: 18ms, jitter: 7ms, loss: 2%}}
trunks:
  - {between: [ra, rb], delay: 34ms, jitter: 4ms, queue: 200ms}
events:
  - {at: 2.221s, trunk: [ra, rb], set: {capacity: 4275kbps}, for: 2.566s}
  - {at: 4.787s, trunk: [ra, rb], set: {capacity: 11400kbps}, for: 1.517s}
  - {at: 6.304s, trunk: [ra, rb], set: {capacity: 375kbps}, for: 2.086s}
  - {at: 8.39s, trunk: [ra, rb], set: {capacity: 4575kbps}, for: 1.202s}
duration: 12.592s
