name: invented-755
seed: 755
regions: {ra: 1, rb: 2}
meetings:
  - name: main
    copies: 1
    senders: {ra: 4, rb: 2}
    attendees: {ra: 2, rb: 2}
    join_over: 1.016s
    speaker: {every: 2.578s}
    media: {keyframe_ratio: 12}
    sender_access: {delay: 11ms, loss: 0%}
    views:
      - {share: 50%, mode: explicit, stage: high, tiles: 3, tile_layer: low, page_every: 4s, access: {}}
      - {share: 50%, mode: follow, stage: high, tiles: 4, tile_layer: medium, page_every: 4s, access: {capacity: 15191kbps, queue: 50ms, delay: 32ms, jitter: 4ms, loss: 0%}}
trunks:
  - {between: [ra, rb], delay: 20ms, loss: 0.3%, burst: 1, jitter: 4ms}
events:
  - {at: 1.898s, trunk: [ra, rb], set: {capacity: 9630kbps}, for: 5.436s}
duration: 10.334s
