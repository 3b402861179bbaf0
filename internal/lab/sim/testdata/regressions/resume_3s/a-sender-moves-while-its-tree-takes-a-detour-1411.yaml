name: invented-1411
seed: 1411
regions: {ra: 1, rb: 3, rc: 5, rd: 2}
lan: {delay: 0s, loss: 0%}
meetings:
  - name: small
    copies: 4
    senders: {rd: 2}
    attendees: {rb: 1, rc: 1}
    join_over: 424ms
    speaker: {every: 1.806s}
    media: {layers: [150kbps, 250kbps, 500kbps], fps: [15, 15, 15]}
    sender_turnover: 5.164s
    views:
      - {share: 50%, mode: explicit, stage: medium, tiles: 1, tile_layer: low}
      - {share: 50%, mode: explicit, stage: none, tiles: 3, tile_layer: medium}
trunks:
  - {between: [ra, rb], delay: 41ms, loss: 2%, burst: 1, jitter: 2ms, duplicate: 1%, capacity: 2520kbps}
  - {between: [ra, rc], delay: 6ms, loss: 2%, burst: 2, jitter: 4ms, capacity: 1800kbps}
  - {between: [rc, rd], delay: 63ms, jitter: 2ms, duplicate: 1%, capacity: 3000kbps}
  - {between: [rb, rc], delay: 33ms, jitter: 1ms, reorder: 5%, duplicate: 1%, queue: 500ms, capacity: 2040kbps}
events:
  - {at: 2.201s, crash: rd-1, restart_after: 5.035s}
  - {at: 2.201s, crash: rd-2, restart_after: 5.074s}
  - {at: 9.202s, partition: [[rd-1, rb-1, rc-4, rc-2, rc-3, rb-2], [rc-5, ra-1, rd-2, rb-3, rc-1]], one_way: false, for: 1.177s}
duration: 13.502s
