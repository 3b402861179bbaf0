name: invented-214681
seed: 214681
regions: {ra: 1, rb: 1, rc: 3, rd: 1, re: 3, rf: 3}
meetings:
  - name: main
    copies: 1
    senders: {ra: 1, rc: 1, rd: 1, re: 1}
    attendees: {ra: 2, rb: 1, rc: 1, rd: 2, re: 4, rf: 1}
    join_over: 827ms
    speaker: {every: 2.401s}
    media: {layers: [150kbps, 250kbps, 500kbps], fps: [15, 15, 15]}
    attendee_turnover: 100%
    sender_turnover: 4.971s
    sender_access: {delay: 2ms, loss: 0.5%}
    views:
      - {share: 50%, mode: follow, stage: medium, tiles: 3, tile_layer: low, page_every: 3.694s, access: {delay: 16ms, loss: 1%}}
      - {share: 50%, mode: follow, stage: high, tiles: 2, tile_layer: low}
trunks:
  - {between: [ra, rb], delay: 33ms}
  - {between: [ra, rc], delay: 68ms, loss: 1%, burst: 1, jitter: 5ms}
  - {between: [ra, rd], delay: 23ms, loss: 0.3%, burst: 2}
  - {between: [ra, re], delay: 41ms, loss: 0.3%, burst: 2, reorder: 5%, queue: 20ms}
  - {between: [ra, rf], delay: 29ms, reorder: 5%}
events:
  - {at: 2.749s, trunk: [ra, rb], set: {loss: 100%}, for: 498ms}
  - {at: 3.657s, trunk: [ra, rb], set: {loss: 100%}, for: 218ms}
  - {at: 4.535s, trunk: [ra, rb], set: {loss: 100%}, for: 444ms}
  - {at: 5.367s, trunk: [ra, rb], set: {loss: 100%}, for: 653ms}
  - {at: 9.463s, isolate: busiest-transit, for: 3.882s}
  - {at: 14.933s, trunk: [ra, re], set: {loss: 100%}, for: 549ms}
  - {at: 16.918s, trunk: [ra, re], set: {loss: 100%}, for: 420ms}
  - {at: 18.155s, trunk: [ra, re], set: {loss: 100%}, for: 948ms}
duration: 22.455s
