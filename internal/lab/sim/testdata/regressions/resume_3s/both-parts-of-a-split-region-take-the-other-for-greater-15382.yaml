name: invented-15382
seed: 15382
regions: {ra: 3, rb: 1}
meetings:
  - name: main
    copies: 1
    senders: {ra: 2, rb: 2}
    attendees: {ra: 2, rb: 2}
    join_over: 849ms
    speaker: {every: 2.007s}
    media: {layers: [150kbps, 250kbps, 500kbps], fps: [15, 15, 15]}
    views:
      - {share: 50%, mode: follow, stage: high, tiles: 2, tile_layer: low, page_every: 4.865s}
      - {share: 50%, mode: explicit, stage: none, tiles: 3, tile_layer: medium}
trunks:
  - {between: [ra, rb], delay: 26ms, jitter: 1ms, queue: 200ms}
events:
  - {at: 1.906s, partition: [[ra-2, ra-3], [ra-1]], one_way: true, for: 2.792s}
  - {at: 1.906s, pause: random, for: 4.971s}
  - {at: 7.846s, trunk: [ra, rb], set: {capacity: 1620kbps}, for: 5.772s}
duration: 16.744s
