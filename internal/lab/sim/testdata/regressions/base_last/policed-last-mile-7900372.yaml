# A viewer's policer runs out of tokens after its first second, and base packets are dropped beside higher layers.
name: policed-last-mile
seed: 7900372
regions: {ra: 2, rb: 2}
meetings:
  - name: main
    copies: 3
    senders: {ra: 1, rb: 1}
    attendees: {rb: 2}
    join_over: 1.482s
    speaker: {every: 2.018s}
    media: {keyframe_ratio: 12}
    sender_access: {delay: 16ms, loss: 0%}
    views:
      - {share: 50%, mode: explicit, stage: high, tiles: 4, tile_layer: medium, page_every: 4s, access: {}}
      - {share: 50%, mode: follow, stage: high, tiles: 4, tile_layer: low, page_every: never, access: {capacity: 2864kbps, policer: 50kB, queue: 30ms, delay: 25ms, jitter: 1ms, loss: 2%}}
trunks:
  - {between: [ra, rb], delay: 11ms, duplicate: 5%}
events:
  - {at: 2.241s, trunk: [ra, rb], set: {capacity: 1710kbps}, for: 2.966s}
  - {at: 5.207s, trunk: [ra, rb], set: {capacity: 630kbps, policer: 15kB}, for: 2.674s}
  - {at: 7.881s, trunk: [ra, rb], set: {capacity: 2250kbps, policer: 268kB}, for: 1.816s}
  - {at: 9.697s, trunk: [ra, rb], set: {capacity: 11880kbps, policer: 2111kB}, for: 2.53s}
duration: 15.227s
