name: invented-317
seed: 317
regions: {ra: 2, rb: 2, rc: 1}
meetings:
  - name: main
    copies: 1
    senders: {ra: 4, rb: 1}
    attendees: {rb: 2, rc: 2}
    join_over: 1.338s
    speaker: {every: 3.103s}
    media: {keyframe_ratio: 6}
    sender_access: {delay: 3ms, loss: 1%}
    views:
      - {share: 50%, mode: follow, stage: high, tiles: 4, tile_layer: low, page_every: never, access: {}}
      - {share: 50%, mode: explicit, stage: high, tiles: 2, tile_layer: medium, page_every: never, access: {capacity: 880kbps, queue: 30ms, delay: 4ms, jitter: 10ms, loss: 0.3%}}
trunks:
  - {between: [ra, rb], delay: 29ms, loss: 1%, burst: 1, duplicate: 5%, queue: 10ms}
  - {between: [rb, rc], delay: 7ms, loss: 0.3%, burst: 1, reorder: 5%, queue: 200ms, capacity: 7950kbps}
events:
  - {at: 2.031s, trunk: [ra, rb], set: {capacity: 4500kbps}, for: 5.418s}
duration: 10.449s
