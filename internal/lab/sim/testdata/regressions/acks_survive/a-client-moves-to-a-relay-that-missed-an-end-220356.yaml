name: invented-220356
seed: 220356
regions: {ra: 3, rb: 1, rc: 1, rd: 2, re: 3}
lan: {delay: 1ms, loss: 0.2%}
meetings:
  - name: main
    copies: 1
    senders: {rc: 1, re: 3}
    attendees: {rb: 2, rc: 1, rd: 1}
    join_over: 1.238s
    speaker: {every: 3.756s}
    attendee_turnover: 100%
    sender_turnover: 6.46s
    sender_access: {delay: 19ms, loss: 0%}
    views:
      - {share: 50%, mode: follow, stage: high, tiles: 3, tile_layer: low}
      - {share: 50%, mode: explicit, stage: high, tiles: 3, tile_layer: low}
trunks:
  - {between: [ra, rb], delay: 45ms, loss: 1%, burst: 1, queue: 20ms}
  - {between: [ra, rc], delay: 51ms, jitter: 1ms, queue: 500ms}
  - {between: [ra, rd], delay: 23ms}
  - {between: [rc, re], delay: 57ms, loss: 1%, burst: 1, duplicate: 5%, queue: 200ms}
  - {between: [ra, re], delay: 55ms, loss: 2%, burst: 2, duplicate: 5%}
  - {between: [rb, rc], delay: 66ms, loss: 1%, burst: 1, queue: 20ms}
events:
  - {at: 2.483s, pause: speaker-home, for: 2.319s}
  - {at: 7.75s, partition: [[rc, ra, rd], [rb, re]], one_way: false, for: 4.157s}
duration: 15.621s
