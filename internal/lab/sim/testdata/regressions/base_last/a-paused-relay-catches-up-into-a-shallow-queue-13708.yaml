name: invented-13708
seed: 13708
regions: {ra: 1, rb: 1, rc: 3, rd: 5, re: 3, rf: 2}
lan: {delay: 2ms, loss: 1%}
meetings:
  - name: small
    copies: 5
    senders: {ra: 1, rf: 1}
    attendees: {re: 1, rf: 1}
    join_over: 1.361s
    speaker: {every: 1.857s}
    media: {layers: [150kbps, 250kbps, 500kbps], fps: [15, 15, 15]}
    sender_access: {delay: 15ms, loss: 0%}
    views:
      - {share: 50%, mode: explicit, stage: high, tiles: 1, tile_layer: low, page_every: 5.527s, access: {delay: 12ms, loss: 0.3%}}
      - {share: 50%, mode: follow, stage: high, tiles: 1, tile_layer: low, access: {delay: 12ms, loss: 0%}}
trunks:
  - {between: [ra, rb], delay: 40ms, capacity: 3150kbps}
  - {between: [ra, rc], delay: 22ms, reorder: 1%, capacity: 3900kbps}
  - {between: [ra, rd], delay: 61ms, loss: 1%, burst: 1, reorder: 5%, capacity: 2400kbps}
  - {between: [ra, re], delay: 77ms, loss: 2%, burst: 1, jitter: 2ms, reorder: 1%, capacity: 2850kbps}
  - {between: [rc, rf], delay: 71ms, capacity: 2700kbps}
  - {between: [ra, rf], delay: 33ms, loss: 1%, burst: 3, queue: 20ms, capacity: 4050kbps}
  - {between: [rd, rf], delay: 63ms, loss: 1%, burst: 2, jitter: 3ms, capacity: 3450kbps}
  - {between: [rb, re], delay: 24ms, jitter: 3ms, capacity: 3150kbps}
events:
  - {at: 2.251s, pause: speaker-home, for: 210ms}
  - {at: 5.551s, partition: [[ra-1], [re-2, re-1]], one_way: true, for: 753ms}
  - {at: 8.851s, pause: busiest-transit, for: 95ms}
duration: 13.151s
