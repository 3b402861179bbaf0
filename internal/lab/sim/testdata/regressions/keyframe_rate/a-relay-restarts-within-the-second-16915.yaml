name: invented-16915
seed: 16915
regions: {ra: 1}
meetings:
  - name: main
    copies: 1
    senders: {ra: 3}
    attendees: {ra: 3}
    join_over: 1.322s
    speaker: {every: 1.937s}
    attendee_turnover: 100%
    views:
      - {share: 50%, mode: follow, stage: high, tiles: 3, tile_layer: medium, access: {delay: 25ms, loss: 0%}}
      - {share: 50%, mode: explicit, stage: high, tiles: 2, tile_layer: low, access: {delay: 4ms, loss: 1%}}
events:
  - {at: 2.149s, drain: busiest-transit, disk: empty, restart_after: 3.191s}
  - {at: 5.974s, crash: busiest-transit, disk: old, restart_after: 4.965s}
duration: 13.241s
