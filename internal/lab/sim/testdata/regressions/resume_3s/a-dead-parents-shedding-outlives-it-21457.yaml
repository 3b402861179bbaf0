name: invented-21457
seed: 21457
regions: {ra: 2, rb: 1}
meetings:
  - name: small
    copies: 3
    senders: {rb: 2}
    attendees: {ra: 1, rb: 1}
    join_over: 316ms
    speaker: {every: 3.019s}
    media: {layers: [150kbps, 250kbps, 500kbps], fps: [15, 15, 15]}
    views:
      - {share: 50%, mode: explicit, stage: high, tiles: 1, tile_layer: low}
      - {share: 50%, mode: follow, stage: none, tiles: 1, tile_layer: low, page_every: 3.941s}
trunks:
  - {between: [ra, rb], delay: 78ms, capacity: 2250kbps}
events:
  - {at: 1.269s, trunk: [ra, rb], set: {delay: 150ms}, for: 4.057s}
  - {at: 6.114s, crash: speaker-home, disk: kept, restart_after: 3.408s}
  - {at: 6.284s, crash: random, restart_after: 648ms}
duration: 12.485s
