name: invented-20229
seed: 20229
regions: {ra: 3, rb: 1, rc: 2}
meetings:
  - name: main
    copies: 1
    senders: {rb: 2, rc: 1}
    attendees: {ra: 2, rb: 2}
    join_over: 1.15s
    speaker: {every: 2.204s}
    sender_access: {delay: 19ms, loss: 0.5%}
    views:
      - {share: 50%, mode: explicit, stage: high, tiles: 1, tile_layer: low}
      - {share: 50%, mode: explicit, stage: medium, tiles: 2, tile_layer: low, page_every: 5.449s, keyframe_requests: 200ms}
trunks:
  - {between: [ra, rb], delay: 33ms, jitter: 4ms}
  - {between: [ra, rc], delay: 33ms, jitter: 2ms, queue: 200ms}
events:
  - {at: 2.808s, trunk: [ra, rc], set: {capacity: 630kbps}, for: 5.594s}
  - {at: 11.348s, partition: [[rc-2, ra-2, ra-1], [rc-1, ra-3, rb-1]], one_way: false, for: 4.828s}
duration: 18.626s
