# A newcomer on a thin last mile.
name: thin-last-mile-at-a-join
seed: 7403988
regions: {ra: 1, rb: 2, rc: 1}
meetings:
  - name: main
    copies: 1
    senders: {ra: 3, rb: 1}
    attendees: {rc: 4}
    join_over: 1.217s
    speaker: {every: 3.828s}
    media: {keyframe_ratio: 12}
    sender_access: {delay: 21ms, loss: 0%}
    views:
      - {share: 50%, mode: explicit, stage: high, tiles: 3, tile_layer: low, page_every: 4s, access: {}}
      - {share: 50%, mode: follow, stage: high, tiles: 4, tile_layer: low, page_every: never, access: {capacity: 902kbps, queue: 50ms, delay: 7ms, jitter: 10ms, loss: 2%}}
trunks:
  - {between: [ra, rb], delay: 30ms, loss: 1%, burst: 3}
  - {between: [rb, rc], delay: 80ms, loss: 2%, burst: 1, jitter: 3ms, queue: 20ms}
events:
  - {at: 1.719s, trunk: [ra, rb], set: {capacity: 9480kbps}, for: 6.936s}
duration: 11.655s
