name: invented-20688
seed: 20688
regions: {ra: 3, rb: 5, rc: 3}
lan: {delay: 2ms, loss: 0%}
meetings:
  - name: main
    copies: 1
    senders: {rb: 1, rc: 1}
    attendees: {ra: 1, rb: 5, rc: 4}
    join_over: 302ms
    speaker: {every: 1.955s}
    media: {layers: [150kbps, 250kbps, 500kbps], fps: [15, 15, 15]}
    sender_access: {delay: 7ms, loss: 0%}
    views:
      - {share: 50%, mode: explicit, stage: high, tiles: 3, tile_layer: medium}
      - {share: 50%, mode: follow, stage: none, tiles: 3, tile_layer: medium, access: {delay: 10ms, loss: 1%}}
trunks:
  - {between: [ra, rb], delay: 15ms, jitter: 4ms, reorder: 1%}
  - {between: [ra, rc], delay: 15ms, loss: 1%, burst: 1, reorder: 1%}
events:
  - {at: 2.46s, partition: [[ra-2, rb-2, rb-1], [ra-1, rb-3, rb-4]], one_way: false, for: 2.091s}
  - {at: 5.76s, crash: speaker-home, disk: kept, restart_after: 4.971s}
  - {at: 5.844s, crash: busiest-transit, restart_after: 3.562s}
duration: 11.78s
