name: invented-16725
seed: 16725
regions: {ra: 2}
meetings:
  - name: main
    copies: 1
    senders: {ra: 3}
    attendees: {ra: 2}
    join_over: 348ms
    speaker: {every: 3.579s}
    media: {layers: [150kbps, 250kbps, 500kbps], fps: [15, 15, 15]}
    views:
      - {share: 50%, mode: follow, stage: high, tiles: 3, tile_layer: low}
      - {share: 50%, mode: follow, stage: high, tiles: 1, tile_layer: low, access: {delay: 9ms, loss: 0%}}
  - name: side
    copies: 1
    senders: {ra: 2}
    attendees: {ra: 3}
    join_over: 1.483s
    speaker: {every: 3.394s}
    media: {layers: [150kbps, 250kbps, 500kbps], fps: [15, 15, 15]}
    sender_turnover: 4.445s
    views:
      - {share: 50%, mode: explicit, stage: medium, tiles: 3, tile_layer: low, page_every: 4.329s}
      - {share: 50%, mode: explicit, stage: medium, tiles: 1, tile_layer: medium, access: {delay: 26ms, loss: 0%}}
events:
  - {at: 1.672s, partition: [[ra-2], [ra-1]], one_way: false, for: 4.059s}
  - {at: 7.67s, crash: busiest-transit, disk: empty, restart_after: 4.557s}
  - {at: 7.899s, crash: busiest, restart_after: 1.252s}
  - {at: 14.987s, isolate: speaker-home, for: 1.836s}
duration: 19.756s
