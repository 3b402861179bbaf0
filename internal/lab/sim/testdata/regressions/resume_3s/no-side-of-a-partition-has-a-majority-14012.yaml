name: invented-14012
seed: 14012
regions: {ra: 1, rb: 3, rc: 5, rd: 2}
meetings:
  - name: main
    copies: 1
    senders: {rc: 1, rd: 2}
    attendees: {ra: 2, rc: 1, rd: 2}
    join_over: 1.035s
    speaker: {every: 2.721s}
    media: {layers: [150kbps, 250kbps, 500kbps], fps: [15, 15, 15]}
    sender_turnover: 8.049s
    sender_access: {delay: 23ms, loss: 0%}
    views:
      - {share: 50%, mode: explicit, stage: high, tiles: 1, tile_layer: medium, page_every: 2.61s}
      - {share: 50%, mode: follow, stage: high, tiles: 1, tile_layer: low, page_every: 5.845s}
  - name: side
    copies: 1
    senders: {rb: 2}
    attendees: {ra: 3, rb: 3, rc: 1, rd: 1}
    join_over: 618ms
    speaker: {every: 2.164s}
    sender_access: {delay: 7ms, loss: 0%}
    views:
      - {share: 50%, mode: explicit, stage: high, tiles: 1, tile_layer: medium, access: {delay: 29ms, loss: 1%}}
      - {share: 50%, mode: explicit, stage: high, tiles: 3, tile_layer: medium, page_every: 4.804s, access: {delay: 5ms, loss: 0.3%}}
trunks:
  - {between: [ra, rb], delay: 66ms, jitter: 5ms, queue: 200ms}
  - {between: [ra, rc], delay: 41ms, reorder: 1%, duplicate: 5%}
  - {between: [ra, rd], delay: 54ms, jitter: 1ms}
events:
  - {at: 2.844s, crash: busiest-transit, disk: empty, restart_after: 4.616s}
  - {at: 10.789s, partition: [[rb-1, ra-1, rc-4, rd-1, rc-1], [rb-3, rc-2, rb-2, rc-3, rd-2, rc-5]], one_way: false, for: 3.841s}
duration: 17.317s
