name: invented-12265
seed: 12265
regions: {ra: 2, rb: 1, rc: 2, rd: 3}
meetings:
  - name: main
    copies: 1
    senders: {rb: 1, rc: 1, rd: 1}
    attendees: {ra: 1, rb: 1, rc: 2, rd: 4}
    join_over: 1.188s
    speaker: {every: 3.685s}
    attendee_turnover: 100%
    views:
      - {share: 50%, mode: explicit, stage: high, tiles: 3, tile_layer: low, access: {delay: 24ms, loss: 0%}}
      - {share: 50%, mode: explicit, stage: none, tiles: 1, tile_layer: low}
trunks:
  - {between: [ra, rb], delay: 63ms, reorder: 5%}
  - {between: [rb, rc], delay: 78ms, loss: 0.3%, burst: 1, queue: 10ms}
  - {between: [rc, rd], delay: 75ms, jitter: 4ms, queue: 500ms}
events:
  - {at: 1.213s, partition: [[ra, rb], [rd, rc]], one_way: false, for: 525ms}
  - {at: 4.513s, crash: ra-1, restart_after: 2.325s}
  - {at: 4.513s, crash: ra-2, restart_after: 2.442s}
  - {at: 4.513s, crash: rb-1, restart_after: 2.294s}
  - {at: 4.513s, crash: rc-1, restart_after: 2.522s}
  - {at: 4.513s, crash: rc-2, restart_after: 2.387s}
  - {at: 4.513s, crash: rd-1, restart_after: 2.283s}
  - {at: 4.513s, crash: rd-2, restart_after: 2.526s}
  - {at: 4.513s, crash: rd-3, restart_after: 2.328s}
  - {at: 8.981s, pause: busiest-transit, for: 4.416s}
duration: 17.196s
