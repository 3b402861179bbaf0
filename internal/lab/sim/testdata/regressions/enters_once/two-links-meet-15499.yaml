name: invented-15499
seed: 15499
regions: {ra: 3, rb: 1, rc: 4}
meetings:
  - name: main
    copies: 1
    senders: {rb: 2}
    attendees: {ra: 1, rb: 2, rc: 3}
    join_over: 646ms
    speaker: {every: 3.515s}
    attendee_turnover: 100%
    views:
      - {share: 50%, mode: explicit, stage: high, tiles: 2, tile_layer: low, access: {delay: 6ms, loss: 0%}}
      - {share: 50%, mode: explicit, stage: high, tiles: 1, tile_layer: low, access: {delay: 11ms, loss: 0%}}
trunks:
  - {between: [ra, rb], delay: 20ms, jitter: 1ms, duplicate: 5%}
  - {between: [rb, rc], delay: 20ms}
  - {between: [ra, rc], delay: 20ms, reorder: 1%}
events:
  - {at: 2.454s, crash: speaker-home, disk: old, restart_after: 2.21s}
  - {at: 6.622s, partition: [[rc-4, rc-3, ra-2, ra-3, rc-1], [rb-1, rc-2, ra-1]], one_way: true, for: 797ms}
duration: 10.922s
