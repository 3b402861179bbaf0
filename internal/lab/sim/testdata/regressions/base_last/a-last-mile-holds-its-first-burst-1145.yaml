name: invented-1145
seed: 1145
regions: {ra: 1, rb: 1, rc: 2}
meetings:
  - name: main
    copies: 1
    senders: {ra: 3, rc: 1}
    attendees: {rc: 4}
    join_over: 899ms
    speaker: {every: 1.48s}
    media: {keyframe_ratio: 12}
    sender_access: {delay: 24ms, loss: 1%}
    views:
      - {share: 50%, mode: follow, stage: high, tiles: 2, tile_layer: low, page_every: never, access: {}}
      - {share: 50%, mode: follow, stage: high, tiles: 3, tile_layer: low, page_every: 4s, access: {capacity: 1878kbps, queue: 150ms, delay: 11ms, jitter: 5ms, loss: 0.3%}}
trunks:
  - {between: [ra, rb], delay: 58ms, loss: 1%, burst: 3, jitter: 1ms, queue: 20ms}
  - {between: [rb, rc], delay: 28ms, queue: 10ms, capacity: 1320kbps}
events:
  - {at: 2.837s, trunk: [rb, rc], set: {capacity: 1020kbps}, for: 6.281s}
duration: 12.118s
