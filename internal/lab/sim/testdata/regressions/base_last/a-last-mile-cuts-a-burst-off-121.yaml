name: invented-121
seed: 121
regions: {ra: 1, rb: 1}
meetings:
  - name: main
    copies: 1
    senders: {ra: 3}
    attendees: {rb: 4}
    join_over: 370ms
    speaker: {every: 3.52s}
    media: {keyframe_ratio: 6}
    sender_access: {delay: 6ms, loss: 1%}
    views:
      - {share: 50%, mode: explicit, stage: high, tiles: 2, tile_layer: low, page_every: never, access: {}}
      - {share: 50%, mode: follow, stage: high, tiles: 3, tile_layer: medium, page_every: 4s, access: {capacity: 2158kbps, queue: 30ms, delay: 15ms, jitter: 5ms, loss: 1%}}
trunks:
  - {between: [ra, rb], delay: 63ms, loss: 0.3%, burst: 1, capacity: 675kbps}
events:
  - {at: 2.218s, trunk: [ra, rb], set: {capacity: 4095kbps}, for: 5.733s}
duration: 10.951s
