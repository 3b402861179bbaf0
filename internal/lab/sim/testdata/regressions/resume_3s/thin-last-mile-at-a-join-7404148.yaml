# A newcomer on a thin last mile.
name: thin-last-mile-at-a-join
seed: 7404148
regions: {ra: 2, rb: 1}
meetings:
  - name: main
    copies: 1
    senders: {ra: 6}
    attendees: {rb: 4}
    join_over: 716ms
    speaker: {every: 2.349s}
    media: {keyframe_ratio: 12}
    sender_access: {delay: 13ms, loss: 0%}
    views:
      - {share: 50%, mode: explicit, stage: high, tiles: 4, tile_layer: medium, page_every: 4s, access: {}}
      - {share: 50%, mode: explicit, stage: high, tiles: 2, tile_layer: medium, page_every: 4s, access: {capacity: 754kbps, queue: 50ms, delay: 22ms, jitter: 6ms, loss: 0%}}
trunks:
  - {between: [ra, rb], delay: 10ms, loss: 1%, burst: 1, jitter: 4ms}
events:
  - {at: 1.681s, trunk: [ra, rb], set: {capacity: 9810kbps}, for: 4.161s}
duration: 8.842s
