name: invented-7956
seed: 7956
regions: {ra: 1, rb: 1, rc: 1, rd: 3}
lan: {delay: 2ms, loss: 0%}
meetings:
  - name: small
    copies: 5
    senders: {rd: 2}
    attendees: {ra: 1, rb: 1}
    join_over: 795ms
    speaker: {every: 2.485s}
    media: {layers: [150kbps, 250kbps, 500kbps], fps: [15, 15, 15]}
    views:
      - {share: 50%, mode: explicit, stage: high, tiles: 1, tile_layer: low, access: {delay: 13ms, loss: 1%}}
      - {share: 50%, mode: explicit, stage: high, tiles: 3, tile_layer: low, access: {delay: 2ms, loss: 0%}}
trunks:
  - {between: [ra, rb], delay: 44ms, reorder: 5%, capacity: 3600kbps}
  - {between: [ra, rc], delay: 44ms, jitter: 3ms, reorder: 5%, duplicate: 5%, capacity: 2850kbps}
  - {between: [ra, rd], delay: 44ms, loss: 0.3%, burst: 1, capacity: 2850kbps}
events:
  - {at: 1.777s, pause: last-ack, for: 392ms}
  - {at: 5.077s, pause: busiest-transit, for: 2.106s}
duration: 10.217s
