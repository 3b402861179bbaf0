name: invented-6557
seed: 6557
regions: {ra: 3, rb: 1, rc: 1, rd: 2}
meetings:
  - name: main
    copies: 1
    senders: {rb: 1, rd: 1}
    attendees: {ra: 1, rb: 1, rc: 2, rd: 2}
    join_over: 394ms
    speaker: {every: 3.644s}
    media: {layers: [150kbps, 250kbps, 500kbps], fps: [15, 15, 15]}
    attendee_turnover: 100%
    sender_turnover: 7.101s
    sender_access: {delay: 13ms, loss: 0.5%}
    views:
      - {share: 50%, mode: explicit, stage: medium, tiles: 2, tile_layer: medium, page_every: 4.283s}
      - {share: 50%, mode: follow, stage: none, tiles: 1, tile_layer: medium}
trunks:
  - {between: [ra, rb], delay: 63ms, loss: 1%, burst: 2, queue: 200ms}
  - {between: [rb, rc], delay: 54ms, queue: 500ms}
  - {between: [rc, rd], delay: 69ms, loss: 1%, burst: 1, reorder: 1%, queue: 20ms}
  - {between: [ra, rc], delay: 34ms, loss: 1%, burst: 1}
events:
  - {at: 2.806s, isolate: last-ack, for: 4.203s}
  - {at: 7.912s, pause: busiest-transit, for: 3.944s}
  - {at: 12.771s, trunk: [rb, rc], set: {loss: 100%}, for: 384ms}
  - {at: 14.169s, trunk: [rb, rc], set: {loss: 100%}, for: 725ms}
  - {at: 15.5s, trunk: [rb, rc], set: {loss: 100%}, for: 537ms}
  - {at: 17.018s, trunk: [rb, rc], set: {loss: 100%}, for: 230ms}
duration: 21.318s
