name: invented-11491
seed: 11491
regions: {ra: 3, rb: 2, rc: 3, rd: 1}
meetings:
  - name: main
    copies: 1
    senders: {ra: 2, rb: 1}
    attendees: {ra: 1, rb: 1, rc: 4, rd: 2}
    join_over: 1.358s
    speaker: {every: 2.193s}
    media: {layers: [150kbps, 250kbps, 500kbps], fps: [15, 15, 15]}
    sender_access: {delay: 3ms, loss: 0.5%}
    views:
      - {share: 50%, mode: follow, stage: high, tiles: 3, tile_layer: low}
      - {share: 50%, mode: explicit, stage: high, tiles: 1, tile_layer: low}
trunks:
  - {between: [ra, rb], delay: 74ms, loss: 2%, burst: 3, duplicate: 5%}
  - {between: [rb, rc], delay: 13ms, reorder: 1%, queue: 10ms}
  - {between: [rc, rd], delay: 2ms}
  - {between: [ra, rd], delay: 67ms, loss: 1%, burst: 2, jitter: 2ms}
events:
  - {at: 1.059s, drain: last-ack, disk: old, restart_after: 3.004s}
  - {at: 6.762s, partition: [[rc-2, rd-1, rc-3, ra-1], [rc-1, ra-2, ra-3, rb-2, rb-1]], one_way: true, for: 3.727s}
  - {at: 13.045s, drain: busiest-transit, disk: kept, restart_after: 1.828s}
duration: 17.345s
