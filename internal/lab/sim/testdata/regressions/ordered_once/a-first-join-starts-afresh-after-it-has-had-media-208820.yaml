name: invented-208820
seed: 208820
regions: {ra: 3, rb: 3, rc: 4}
meetings:
  - name: small
    copies: 4
    senders: {rb: 1, rc: 1}
    attendees: {ra: 1, rb: 1}
    join_over: 1.151s
    speaker: {every: 1.974s}
    media: {layers: [150kbps, 250kbps, 500kbps], fps: [15, 15, 15]}
    attendee_turnover: 100%
    sender_access: {delay: 6ms, loss: 0.5%}
    views:
      - {share: 50%, mode: explicit, stage: none, tiles: 3, tile_layer: low, page_every: 2.755s}
      - {share: 50%, mode: explicit, stage: high, tiles: 2, tile_layer: medium, keyframe_requests: 200ms}
trunks:
  - {between: [ra, rb], delay: 5ms, capacity: 3360kbps}
  - {between: [rb, rc], delay: 5ms, queue: 500ms, capacity: 2760kbps}
  - {between: [ra, rc], delay: 5ms, loss: 1%, burst: 3, capacity: 2400kbps}
events:
  - {at: 2.219s, isolate: busiest, for: 3.505s}
  - {at: 7.7s, trunk: [ra, rc], set: {loss: 100%}, for: 4.677s}
  - {at: 14.762s, partition: [[rc-1, rc-2], [rc-3, rc-4]], one_way: false, for: 1.942s}
duration: 19.796s
