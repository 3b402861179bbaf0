name: invented-4724
seed: 4724
regions: {ra: 3, rb: 3, rc: 1, rd: 2, re: 1, rf: 4}
meetings:
  - name: main
    copies: 1
    senders: {rb: 1, rd: 1, re: 1, rf: 1}
    attendees: {ra: 1, rb: 2, rd: 2, re: 2, rf: 2}
    join_over: 909ms
    speaker: {every: 1.522s}
    media: {layers: [150kbps, 250kbps, 500kbps], fps: [15, 15, 15]}
    attendee_turnover: 100%
    sender_turnover: 5.115s
    views:
      - {share: 50%, mode: explicit, stage: medium, tiles: 1, tile_layer: low}
      - {share: 50%, mode: explicit, stage: high, tiles: 1, tile_layer: medium}
trunks:
  - {between: [ra, rb], delay: 41ms, jitter: 1ms}
  - {between: [rb, rc], delay: 31ms, loss: 1%, burst: 3, jitter: 5ms, duplicate: 1%, queue: 500ms}
  - {between: [rc, rd], delay: 73ms, loss: 1%, burst: 3}
  - {between: [rd, re], delay: 43ms}
  - {between: [re, rf], delay: 52ms, loss: 0.3%, burst: 1, jitter: 1ms, reorder: 5%}
events:
  - {at: 2.629s, partition: [[rf-4, ra-1, rc-1, rb-3, ra-2, rb-1, re-1, rb-2], [rf-1, rd-2, rf-2, ra-3, rd-1, rf-3]], one_way: false, for: 3.948s}
  - {at: 7.077s, crash: busiest-transit, disk: kept, restart_after: 4.562s}
  - {at: 12.092s, crash: busiest-transit, disk: empty, restart_after: 3.116s}
duration: 17.103s
