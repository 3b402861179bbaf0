# A trunk has room for two of six base layers. Each new speaker displaces one before its keyframe has crossed.
name: invented-8101711
seed: 8101711
regions: {ra: 2, rb: 2}
meetings:
  - name: main
    copies: 3
    senders: {ra: 2}
    attendees: {rb: 2}
    join_over: 461ms
    speaker: {every: 1.535s}
    media: {keyframe_ratio: 12}
    sender_access: {delay: 2ms, loss: 0%}
    views:
      - {share: 50%, mode: explicit, stage: high, tiles: 3, tile_layer: low, page_every: never, access: {}}
      - {share: 50%, mode: explicit, stage: high, tiles: 1, tile_layer: low, page_every: 4s, access: {capacity: 1160kbps, queue: 150ms, delay: 29ms, jitter: 7ms, loss: 0%}}
trunks:
  - {between: [ra, rb], delay: 77ms, loss: 1%, burst: 1, queue: 10ms, capacity: 13500kbps}
events:
  - {at: 2.45s, trunk: [ra, rb], set: {capacity: 450kbps}, for: 6.035s}
duration: 11.485s
