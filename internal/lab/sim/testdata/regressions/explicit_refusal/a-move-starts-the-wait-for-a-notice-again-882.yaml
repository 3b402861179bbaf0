# A tile played a lower layer for 1.7 s on one relay, and as long on the next, with no notice.
name: invented-882
seed: 882
regions: {ra: 4, rb: 2, rc: 2}
meetings:
  - name: small
    copies: 5
    senders: {rb: 1, rc: 1}
    attendees: {ra: 2}
    join_over: 1.007s
    speaker: {every: 3.642s}
    media: {layers: [150kbps, 250kbps, 500kbps], fps: [15, 15, 15]}
    sender_turnover: 4.447s
    views:
      - {share: 50%, mode: explicit, stage: high, tiles: 1, tile_layer: low}
      - {share: 50%, mode: explicit, stage: medium, tiles: 3, tile_layer: medium, page_every: 2.11s}
trunks:
  - {between: [ra, rb], delay: 35ms, loss: 1%, burst: 3, capacity: 4050kbps}
  - {between: [ra, rc], delay: 62ms, loss: 1%, burst: 2, duplicate: 5%, capacity: 3900kbps}
events:
  - {at: 1.691s, crash: busiest-transit, disk: empty, restart_after: 4.962s}
  - {at: 7.953s, partition: [[rc-1], [rc-2, ra-1, ra-2, ra-4, ra-3]], one_way: false, for: 168ms}
  - {at: 11.253s, crash: ra-1, restart_after: 1.239s}
  - {at: 11.253s, crash: ra-2, restart_after: 1.455s}
  - {at: 11.253s, crash: ra-3, restart_after: 1.39s}
  - {at: 11.253s, crash: ra-4, restart_after: 1.453s}
  - {at: 11.253s, crash: rb-1, restart_after: 1.244s}
  - {at: 11.253s, crash: rb-2, restart_after: 1.332s}
  - {at: 11.253s, crash: rc-1, restart_after: 1.183s}
  - {at: 11.253s, crash: rc-2, restart_after: 1.425s}
duration: 15.553s
