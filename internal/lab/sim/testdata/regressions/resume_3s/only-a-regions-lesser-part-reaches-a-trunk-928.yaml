name: invented-928
seed: 928
regions: {ra: 1, rb: 2, rc: 2}
meetings:
  - name: small
    copies: 5
    senders: {rc: 2}
    attendees: {ra: 1, rc: 1}
    join_over: 335ms
    speaker: {every: 3.856s}
    media: {layers: [150kbps, 250kbps, 500kbps], fps: [15, 15, 15]}
    views:
      - {share: 50%, mode: explicit, stage: high, tiles: 2, tile_layer: medium}
      - {share: 50%, mode: follow, stage: none, tiles: 1, tile_layer: medium, access: {delay: 18ms, loss: 1%}}
trunks:
  - {between: [ra, rb], delay: 17ms, loss: 0.3%, burst: 1, capacity: 3600kbps}
  - {between: [rb, rc], delay: 17ms, reorder: 1%, capacity: 3450kbps}
events:
  - {at: 1.715s, partition: [[rb-1], [ra-1, rb-2]], one_way: true, for: 4.649s}
  - {at: 7.235s, crash: last-ack, disk: kept, restart_after: 798ms}
  - {at: 10.535s, crash: last-ack, disk: kept, restart_after: 510ms}
duration: 14.835s
