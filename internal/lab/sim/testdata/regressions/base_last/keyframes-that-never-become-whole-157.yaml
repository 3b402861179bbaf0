name: invented-157
seed: 157
regions: {ra: 1, rb: 2}
meetings:
  - name: main
    copies: 1
    senders: {ra: 2, rb: 2}
    attendees: {rb: 4}
    join_over: 955ms
    speaker: {every: 2.667s}
    media: {keyframe_ratio: 12}
    sender_access: {delay: 1ms, loss: 1%}
    views:
      - {share: 50%, mode: explicit, stage: high, tiles: 4, tile_layer: medium, page_every: never, access: {}}
      - {share: 50%, mode: explicit, stage: high, tiles: 4, tile_layer: low, page_every: never, access: {capacity: 8552kbps, queue: 50ms, delay: 16ms, jitter: 8ms, loss: 0%}}
trunks:
  - {between: [ra, rb], delay: 66ms, loss: 0.3%, burst: 1, jitter: 3ms, reorder: 5%}
events:
  - {at: 1.694s, trunk: [ra, rb], set: {capacity: 10920kbps}, for: 1.918s}
  - {at: 3.612s, trunk: [ra, rb], set: {capacity: 480kbps}, for: 1.951s}
  - {at: 5.563s, trunk: [ra, rb], set: {capacity: 4200kbps}, for: 2.17s}
  - {at: 7.733s, trunk: [ra, rb], set: {capacity: 10380kbps}, for: 2.184s}
duration: 12.917s
