name: invented-6209
seed: 6209
regions: {ra: 5, rb: 2, rc: 5, rd: 5, re: 1}
lan: {delay: 0s, loss: 1%}
meetings:
  - name: small
    copies: 3
    senders: {ra: 1, rd: 1}
    attendees: {rd: 2}
    join_over: 560ms
    speaker: {every: 3.946s}
    media: {layers: [150kbps, 250kbps, 500kbps], fps: [15, 15, 15]}
    views:
      - {share: 50%, mode: explicit, stage: high, tiles: 2, tile_layer: low, page_every: 4.152s}
      - {share: 50%, mode: explicit, stage: high, tiles: 1, tile_layer: low, page_every: 4.204s}
trunks:
  - {between: [ra, rb], delay: 28ms, loss: 0.3%, burst: 3, jitter: 1ms, capacity: 1800kbps}
  - {between: [rb, rc], delay: 28ms, loss: 1%, burst: 1, capacity: 2070kbps}
  - {between: [rc, rd], delay: 56ms, reorder: 1%, capacity: 2610kbps}
  - {between: [rd, re], delay: 67ms, reorder: 1%, capacity: 2160kbps}
  - {between: [ra, re], delay: 8ms, loss: 0.3%, burst: 1, capacity: 2520kbps}
events:
  - {at: 1.884s, drain: busiest, disk: kept, restart_after: 2.4s}
  - {at: 5.217s, isolate: speaker-home, for: 2.05s}
  - {at: 8.517s, partition: [[rb, rd], [re, rc, ra]], one_way: false, for: 876ms}
duration: 12.817s
