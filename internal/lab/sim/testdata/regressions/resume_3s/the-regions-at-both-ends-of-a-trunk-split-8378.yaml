name: invented-8378
seed: 8378
regions: {ra: 4, rb: 2, rc: 2, rd: 3, re: 5}
lan: {delay: 2ms, loss: 0%}
meetings:
  - name: main
    copies: 1
    senders: {ra: 1, rb: 2, rc: 1}
    attendees: {ra: 5, re: 3}
    join_over: 886ms
    speaker: {every: 1.825s}
    media: {layers: [150kbps, 250kbps, 500kbps], fps: [15, 15, 15]}
    attendee_turnover: 100%
    sender_turnover: 8.696s
    sender_access: {delay: 4ms, loss: 0%}
    views:
      - {share: 50%, mode: explicit, stage: medium, tiles: 2, tile_layer: medium, access: {delay: 19ms, loss: 0.3%}}
      - {share: 50%, mode: explicit, stage: high, tiles: 1, tile_layer: low}
trunks:
  - {between: [ra, rb], delay: 45ms, reorder: 5%}
  - {between: [rb, rc], delay: 45ms, loss: 1%, burst: 1, queue: 20ms}
  - {between: [rc, rd], delay: 45ms, loss: 2%, burst: 1, jitter: 5ms}
  - {between: [rd, re], delay: 45ms, loss: 2%, burst: 3, jitter: 1ms, queue: 10ms}
events:
  - {at: 1.634s, crash: busiest-transit, disk: old, restart_after: 1.148s}
  - {at: 2.083s, crash: busiest-transit, restart_after: 4.709s}
  - {at: 8.69s, partition: [[rb-2, rc-1], [rb-1, rc-2]], one_way: true, for: 1.598s}
  - {at: 12.27s, trunk: [rc, rd], set: {loss: 100%}, for: 2.205s}
duration: 18.803s
