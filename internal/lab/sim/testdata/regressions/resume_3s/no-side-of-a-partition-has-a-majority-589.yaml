name: invented-589
seed: 589
regions: {ra: 1, rb: 3, rc: 5, rd: 4, re: 3, rf: 1}
meetings:
  - name: main
    copies: 1
    senders: {ra: 2, rc: 1, rf: 1}
    attendees: {ra: 2, rb: 1, rc: 3, rd: 3}
    join_over: 1.127s
    speaker: {every: 1.842s}
    media: {layers: [150kbps, 250kbps, 500kbps], fps: [15, 15, 15]}
    attendee_turnover: 100%
    sender_access: {delay: 20ms, loss: 0%}
    views:
      - {share: 50%, mode: follow, stage: high, tiles: 3, tile_layer: medium, page_every: 3.572s}
      - {share: 50%, mode: explicit, stage: high, tiles: 3, tile_layer: medium, access: {delay: 2ms, loss: 0%}}
trunks:
  - {between: [ra, rb], delay: 30ms, jitter: 2ms, reorder: 5%, duplicate: 1%}
  - {between: [ra, rc], delay: 30ms, duplicate: 5%}
  - {between: [ra, rd], delay: 30ms, reorder: 5%}
  - {between: [ra, re], delay: 30ms, loss: 0.3%, burst: 1}
  - {between: [ra, rf], delay: 30ms, loss: 1%, burst: 3, queue: 20ms}
events:
  - {at: 2.355s, crash: busiest, disk: empty, restart_after: 2.198s}
  - {at: 2.668s, crash: busiest-transit, restart_after: 1.085s}
  - {at: 6.43s, crash: random, disk: old, restart_after: 4.313s}
  - {at: 13.986s, partition: [[rd-4, re-3, rc-2, re-1, rd-3, rd-2, rb-3, rc-1, rd-1], [rf-1, ra-1, rc-5, rb-2, rc-4, rb-1, rc-3, re-2]], one_way: true, for: 3.068s}
duration: 20.645s
