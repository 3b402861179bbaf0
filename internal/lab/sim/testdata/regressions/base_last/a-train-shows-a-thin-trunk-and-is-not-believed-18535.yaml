name: invented-18535
seed: 18535
regions: {ra: 1, rb: 4}
meetings:
  - name: main
    copies: 1
    senders: {ra: 1, rb: 1}
    attendees: {ra: 2, rb: 3}
    join_over: 834ms
    speaker: {every: 2.632s}
    media: {layers: [150kbps, 250kbps, 500kbps], fps: [15, 15, 15]}
    views:
      - {share: 50%, mode: follow, stage: none, tiles: 3, tile_layer: low}
      - {share: 50%, mode: explicit, stage: high, tiles: 3, tile_layer: low, page_every: 4.842s}
trunks:
  - {between: [ra, rb], delay: 77ms, loss: 1%, burst: 2}
events:
  - {at: 1.458s, trunk: [ra, rb], set: {capacity: 900kbps}, for: 2.545s}
  - {at: 6.629s, trunk: [ra, rb], set: {capacity: 600kbps}, for: 5.291s}
  - {at: 15.111s, crash: last-ack, disk: old, restart_after: 873ms}
  - {at: 15.507s, crash: busiest-transit, restart_after: 2.028s}
duration: 19.807s
