# Every relay gets 15% of its usual CPU, which is 0.6 ms in each 100.
name: notice-waits-under-a-deep-quota
seed: 41
regions: {ra: 2}
meetings:
  - name: main
    copies: 1
    senders: {ra: 3}
    attendees: {ra: 2}
    join_over: 1.443s
    speaker: {every: 2.918s}
    media: {layers: [150kbps, 250kbps, 500kbps], fps: [15, 15, 15]}
    views:
      - {share: 50%, mode: explicit, stage: high, tiles: 3, tile_layer: low, access: {delay: 20ms, loss: 0.3%}}
      - {share: 50%, mode: explicit, stage: high, tiles: 1, tile_layer: low}
events:
  - {at: 3s, throttle: all, to: 15%, for: 4.827s}
  - {at: 8.528s, partition: [[ra-2], [ra-1]], one_way: false, for: 1.49s}
  - {at: 12.111s, pause: busiest-transit, for: 1.97s}
duration: 16.411s
