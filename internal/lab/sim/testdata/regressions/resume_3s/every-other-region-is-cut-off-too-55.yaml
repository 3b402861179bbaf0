name: invented-55
seed: 55
regions: {ra: 1, rb: 2, rc: 1, rd: 1, re: 3}
meetings:
  - name: main
    copies: 1
    senders: {ra: 1, rb: 2, rd: 1}
    attendees: {ra: 1, rb: 2, rc: 2, rd: 2, re: 3}
    join_over: 1.331s
    speaker: {every: 3.869s}
    media: {layers: [150kbps, 250kbps, 500kbps], fps: [15, 15, 15]}
    attendee_turnover: 100%
    views:
      - {share: 50%, mode: explicit, stage: high, tiles: 1, tile_layer: medium, access: {delay: 11ms, loss: 0%}}
      - {share: 50%, mode: explicit, stage: none, tiles: 2, tile_layer: medium}
trunks:
  - {between: [ra, rb], delay: 50ms, jitter: 3ms, duplicate: 5%}
  - {between: [rb, rc], delay: 50ms, loss: 2%, burst: 1, jitter: 2ms, reorder: 5%, duplicate: 5%, queue: 500ms}
  - {between: [rc, rd], delay: 50ms, queue: 20ms}
  - {between: [rd, re], delay: 50ms, jitter: 4ms, reorder: 1%}
events:
  - {at: 1.651s, partition: [[ra, re, rd, rb], [rc]], one_way: true, for: 2.75s}
  - {at: 7.739s, isolate: busiest, for: 3.731s}
duration: 13.083s
