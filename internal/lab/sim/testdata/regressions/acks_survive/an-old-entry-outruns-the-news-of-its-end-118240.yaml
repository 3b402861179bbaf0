name: invented-118240
seed: 118240
regions: {ra: 1, rb: 2, rc: 3}
meetings:
  - name: main
    copies: 1
    senders: {rb: 1, rc: 1}
    attendees: {ra: 1, rb: 1, rc: 3}
    join_over: 377ms
    speaker: {every: 2.391s}
    media: {layers: [150kbps, 250kbps, 500kbps], fps: [15, 15, 15]}
    attendee_turnover: 100%
    sender_turnover: 5.107s
    views:
      - {share: 50%, mode: explicit, stage: high, tiles: 2, tile_layer: low, page_every: 2.05s}
      - {share: 50%, mode: explicit, stage: none, tiles: 3, tile_layer: medium, access: {delay: 26ms, loss: 1%}}
  - name: side
    copies: 1
    senders: {rb: 2}
    attendees: {ra: 1, rb: 1, rc: 2}
    join_over: 1.256s
    speaker: {every: 3.568s}
    media: {layers: [150kbps, 250kbps, 500kbps], fps: [15, 15, 15]}
    attendee_turnover: 100%
    views:
      - {share: 50%, mode: explicit, stage: medium, tiles: 2, tile_layer: medium, access: {delay: 26ms, loss: 1%}}
      - {share: 50%, mode: explicit, stage: none, tiles: 3, tile_layer: low, access: {delay: 7ms, loss: 0%}}
trunks:
  - {between: [ra, rb], delay: 21ms, loss: 0.3%, burst: 3}
  - {between: [ra, rc], delay: 21ms, jitter: 1ms, duplicate: 1%}
events:
  - {at: 1.931s, partition: [[rc-3, ra-1, rc-1, rb-2], [rc-2, rb-1]], one_way: false, for: 2.04s}
  - {at: 5.231s, crash: busiest-transit, disk: empty, restart_after: 780ms}
  - {at: 5.344s, crash: busiest-transit, restart_after: 825ms}
  - {at: 9.556s, partition: [[rc-2, ra-1], [rb-1, rc-3, rb-2, rc-1]], one_way: false, for: 4.632s}
duration: 15.417s
