name: invented-21130
seed: 21130
regions: {ra: 5, rb: 2, rc: 4, rd: 2, re: 1}
lan: {delay: 0s, loss: 0.2%}
meetings:
  - name: main
    copies: 1
    senders: {ra: 2, rd: 2}
    attendees: {ra: 2, rc: 5, rd: 1, re: 2}
    join_over: 745ms
    speaker: {every: 1.904s}
    media: {layers: [150kbps, 250kbps, 500kbps], fps: [15, 15, 15]}
    sender_turnover: 6.432s
    views:
      - {share: 50%, mode: explicit, stage: high, tiles: 2, tile_layer: low}
      - {share: 50%, mode: explicit, stage: high, tiles: 2, tile_layer: low}
  - name: side
    copies: 1
    senders: {ra: 2}
    attendees: {ra: 2, rb: 1, rd: 3, re: 1}
    join_over: 1.095s
    speaker: {every: 3.774s}
    attendee_turnover: 100%
    views:
      - {share: 50%, mode: explicit, stage: medium, tiles: 1, tile_layer: medium}
      - {share: 50%, mode: follow, stage: high, tiles: 3, tile_layer: low}
trunks:
  - {between: [ra, rb], delay: 63ms, loss: 0.3%, burst: 2}
  - {between: [ra, rc], delay: 14ms}
  - {between: [ra, rd], delay: 12ms}
  - {between: [ra, re], delay: 20ms, loss: 1%, burst: 1}
events:
  - {at: 1.896s, partition: [[rc-2, rd-1, ra-5, ra-4, ra-3, rb-2, rd-2, rc-3, rc-4, ra-1, rc-1, re-1], [rb-1, ra-2]], one_way: false, for: 2.145s}
  - {at: 5.196s, partition: [[rd-1, ra-1, rc-1, ra-5], [rc-4, ra-3, re-1, rb-1, rb-2, ra-2, rd-2, ra-4, rc-3, rc-2]], one_way: false, for: 2.098s}
duration: 9.496s
