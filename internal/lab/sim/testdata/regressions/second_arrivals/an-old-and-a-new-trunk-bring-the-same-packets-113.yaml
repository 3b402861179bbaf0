name: invented-113
seed: 113
regions: {ra: 4, rb: 4, rc: 4, rd: 4}
lan: {delay: 2ms, loss: 0%}
meetings:
  - name: main
    copies: 1
    senders: {ra: 2, rc: 1, rd: 1}
    attendees: {ra: 1, rb: 2, rc: 2, rd: 2}
    join_over: 1.237s
    speaker: {every: 3.356s}
    media: {layers: [150kbps, 250kbps, 500kbps], fps: [15, 15, 15]}
    attendee_turnover: 100%
    views:
      - {share: 50%, mode: explicit, stage: medium, tiles: 3, tile_layer: medium, access: {delay: 17ms, loss: 0%}}
      - {share: 50%, mode: explicit, stage: high, tiles: 2, tile_layer: low}
trunks:
  - {between: [ra, rb], delay: 11ms, loss: 0.3%, burst: 2}
  - {between: [ra, rc], delay: 73ms, loss: 2%, burst: 3, reorder: 1%}
  - {between: [rc, rd], delay: 2ms, loss: 1%, burst: 3}
  - {between: [ra, rd], delay: 47ms, reorder: 5%, queue: 500ms}
events:
  - {at: 2.511s, isolate: busiest-transit, for: 206ms}
  - {at: 5.811s, trunk: [rc, rd], set: {loss: 100%}, for: 4.987s}
  - {at: 13.665s, isolate: busiest, for: 256ms}
duration: 17.965s
