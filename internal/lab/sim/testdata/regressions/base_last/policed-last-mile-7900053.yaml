# A viewer's policer runs out of tokens after its first second, and base packets are dropped beside higher layers.
name: policed-last-mile
seed: 7900053
regions: {ra: 2, rb: 2}
meetings:
  - name: main
    copies: 1
    senders: {ra: 3, rb: 3}
    attendees: {ra: 2, rb: 2}
    join_over: 554ms
    speaker: {every: 1.729s}
    media: {keyframe_ratio: 12}
    sender_access: {delay: 21ms, loss: 0%}
    views:
      - {share: 50%, mode: follow, stage: high, tiles: 2, tile_layer: low, page_every: never, access: {}}
      - {share: 50%, mode: explicit, stage: high, tiles: 4, tile_layer: low, page_every: never, access: {capacity: 1157kbps, policer: 278kB, queue: 50ms, delay: 5ms, jitter: 0s, loss: 0%}}
trunks:
  - {between: [ra, rb], delay: 68ms, loss: 1%, burst: 1, jitter: 4ms}
events:
  - {at: 2.902s, trunk: [ra, rb], set: {capacity: 7560kbps}, for: 5.092s}
duration: 10.994s
