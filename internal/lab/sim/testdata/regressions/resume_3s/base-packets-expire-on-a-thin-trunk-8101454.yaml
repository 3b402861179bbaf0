# Large keyframes keep a thin trunk's queue long. Each base packet that was dropped there drew another keyframe.
name: invented-8101454
seed: 8101454
regions: {ra: 2, rb: 1}
meetings:
  - name: main
    copies: 3
    senders: {ra: 2}
    attendees: {rb: 2}
    join_over: 1.109s
    speaker: {every: 3.39s}
    media: {keyframe_ratio: 12}
    sender_access: {delay: 3ms, loss: 0%}
    views:
      - {share: 50%, mode: explicit, stage: high, tiles: 1, tile_layer: low, page_every: never, access: {}}
      - {share: 50%, mode: follow, stage: high, tiles: 1, tile_layer: low, page_every: never, access: {capacity: 1382kbps, queue: 50ms, delay: 25ms, jitter: 3ms, loss: 0.3%}}
trunks:
  - {between: [ra, rb], delay: 20ms, jitter: 3ms, queue: 10ms, capacity: 450kbps}
events:
  - {at: 2.394s, trunk: [ra, rb], set: {capacity: 15390kbps}, for: 2.819s}
  - {at: 5.213s, trunk: [ra, rb], set: {capacity: 15930kbps}, for: 2.92s}
  - {at: 8.133s, trunk: [ra, rb], set: {capacity: 7650kbps}, for: 1.455s}
  - {at: 9.588s, trunk: [ra, rb], set: {capacity: 1710kbps}, for: 1.984s}
duration: 14.572s
