name: invented-3213
seed: 3213
regions: {ra: 2}
lan: {delay: 2ms, loss: 0%}
meetings:
  - name: main
    copies: 1
    senders: {ra: 3}
    attendees: {ra: 4}
    join_over: 865ms
    speaker: {every: 3.354s}
    media: {layers: [150kbps, 250kbps, 500kbps], fps: [15, 15, 15]}
    sender_access: {delay: 21ms, loss: 0%}
    views:
      - {share: 50%, mode: follow, stage: high, tiles: 2, tile_layer: low}
      - {share: 50%, mode: explicit, stage: high, tiles: 1, tile_layer: low, page_every: 4.206s}
events:
  - {at: 1.939s, crash: last-ack, disk: empty, restart_after: 1.356s}
  - {at: 5.239s, drain: busiest, disk: kept, restart_after: 1.597s}
  - {at: 8.563s, partition: [[ra-2], [ra-1]], one_way: true, for: 2.496s}
duration: 15.408s
