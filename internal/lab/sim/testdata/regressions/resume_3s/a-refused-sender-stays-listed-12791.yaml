name: invented-12791
seed: 12791
regions: {ra: 2}
lan: {delay: 2ms, loss: 0%}
meetings:
  - name: main
    copies: 1
    senders: {ra: 4}
    attendees: {ra: 4}
    join_over: 764ms
    speaker: {every: 2.45s}
    media: {layers: [150kbps, 250kbps, 500kbps], fps: [15, 15, 15]}
    sender_turnover: 7.191s
    sender_access: {delay: 21ms, loss: 0%}
    views:
      - {share: 50%, mode: explicit, stage: none, tiles: 1, tile_layer: medium}
      - {share: 50%, mode: explicit, stage: high, tiles: 3, tile_layer: low}
events:
  - {at: 2.489s, partition: [[ra-1], [ra-2]], one_way: true, for: 854ms}
  - {at: 5.789s, drain: last-ack, disk: kept, restart_after: 4.509s}
  - {at: 10.943s, crash: ra-1, restart_after: 370ms}
  - {at: 10.943s, crash: ra-2, restart_after: 288ms}
duration: 15.291s
