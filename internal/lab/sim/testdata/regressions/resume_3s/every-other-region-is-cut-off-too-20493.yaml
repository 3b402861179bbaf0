name: invented-20493
seed: 20493
regions: {ra: 1, rb: 2, rc: 1, rd: 4}
lan: {delay: 0s, loss: 0.2%}
meetings:
  - name: small
    copies: 4
    senders: {ra: 1, rc: 1}
    attendees: {ra: 1, rd: 1}
    join_over: 348ms
    speaker: {every: 3.333s}
    media: {layers: [150kbps, 250kbps, 500kbps], fps: [15, 15, 15]}
    attendee_turnover: 100%
    views:
      - {share: 50%, mode: explicit, stage: medium, tiles: 1, tile_layer: low}
      - {share: 50%, mode: explicit, stage: high, tiles: 1, tile_layer: low, access: {delay: 16ms, loss: 0%}}
trunks:
  - {between: [ra, rb], delay: 71ms, capacity: 3000kbps}
  - {between: [ra, rc], delay: 50ms, loss: 1%, burst: 2, reorder: 5%, capacity: 2520kbps}
  - {between: [ra, rd], delay: 68ms, reorder: 5%, capacity: 2040kbps}
  - {between: [rb, rc], delay: 38ms, jitter: 3ms, duplicate: 1%, capacity: 3000kbps}
events:
  - {at: 2.724s, isolate: busiest, for: 4.178s}
  - {at: 10.393s, pause: busiest-transit, for: 702ms}
  - {at: 13.693s, crash: last-ack, disk: old, restart_after: 1.778s}
  - {at: 14.167s, crash: random, restart_after: 1.252s}
duration: 18.477s
