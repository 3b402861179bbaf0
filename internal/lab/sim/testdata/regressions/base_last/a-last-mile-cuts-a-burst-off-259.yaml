name: invented-259
seed: 259
regions: {ra: 1, rb: 2}
meetings:
  - name: main
    copies: 1
    senders: {ra: 5}
    attendees: {rb: 4}
    join_over: 1.335s
    speaker: {every: 1.335s}
    media: {keyframe_ratio: 6}
    sender_access: {delay: 12ms, loss: 1%}
    views:
      - {share: 50%, mode: explicit, stage: high, tiles: 3, tile_layer: medium, page_every: never, access: {}}
      - {share: 50%, mode: explicit, stage: high, tiles: 1, tile_layer: low, page_every: never, access: {capacity: 2395kbps, queue: 30ms, delay: 17ms, jitter: 7ms, loss: 2%}}
trunks:
  - {between: [ra, rb], delay: 45ms, reorder: 1%, capacity: 1650kbps}
events:
  - {at: 2.982s, trunk: [ra, rb], set: {capacity: 9450kbps}, for: 1.896s}
  - {at: 4.878s, trunk: [ra, rb], set: {capacity: 450kbps}, for: 2.595s}
  - {at: 7.473s, trunk: [ra, rb], set: {capacity: 14100kbps}, for: 2.748s}
  - {at: 10.221s, trunk: [ra, rb], set: {capacity: 12150kbps}, for: 2.078s}
duration: 15.299s
