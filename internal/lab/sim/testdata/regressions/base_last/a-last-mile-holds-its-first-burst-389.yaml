name: invented-389
seed: 389
regions: {ra: 2, rb: 2, rc: 1}
meetings:
  - name: main
    copies: 1
    senders: {ra: 2, rc: 1}
    attendees: {rc: 4}
    join_over: 431ms
    speaker: {every: 1.325s}
    media: {keyframe_ratio: 12}
    sender_access: {delay: 5ms, loss: 1%}
    views:
      - {share: 50%, mode: follow, stage: high, tiles: 2, tile_layer: low, page_every: never, access: {}}
      - {share: 50%, mode: explicit, stage: high, tiles: 4, tile_layer: medium, page_every: never, access: {capacity: 2606kbps, queue: 50ms, delay: 36ms, jitter: 8ms, loss: 1%}}
trunks:
  - {between: [ra, rb], delay: 77ms, loss: 2%, burst: 1, jitter: 3ms}
  - {between: [rb, rc], delay: 41ms, jitter: 2ms, capacity: 675kbps}
events:
  - {at: 2.061s, trunk: [ra, rb], set: {capacity: 675kbps}, for: 2.92s}
  - {at: 4.981s, trunk: [ra, rb], set: {capacity: 945kbps}, for: 2.489s}
  - {at: 7.47s, trunk: [ra, rb], set: {capacity: 450kbps}, for: 2.853s}
  - {at: 10.323s, trunk: [ra, rb], set: {capacity: 4590kbps}, for: 1.655s}
duration: 14.978s
