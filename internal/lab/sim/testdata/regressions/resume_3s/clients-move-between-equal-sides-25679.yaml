name: invented-25679
seed: 25679
regions: {ra: 3, rb: 1}
meetings:
  - name: main
    copies: 1
    senders: {rb: 2}
    attendees: {ra: 2, rb: 2}
    join_over: 591ms
    speaker: {every: 3.57s}
    media: {layers: [150kbps, 250kbps, 500kbps], fps: [15, 15, 15]}
    views:
      - {share: 50%, mode: explicit, stage: none, tiles: 3, tile_layer: medium, access: {delay: 23ms, loss: 0%}}
      - {share: 50%, mode: explicit, stage: medium, tiles: 2, tile_layer: low}
trunks:
  - {between: [ra, rb], delay: 25ms, loss: 0.3%, burst: 2, jitter: 3ms, duplicate: 1%}
events:
  - {at: 1.01s, partition: [[rb-1, ra-2], [ra-1, ra-3]], one_way: false, for: 3.462s}
  - {at: 7.733s, partition: [[ra-3], [ra-2, ra-1]], one_way: false, for: 497ms}
  - {at: 11.073s, pause: speaker-home, for: 2.219s}
duration: 17.676s
