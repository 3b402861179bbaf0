name: invented-19077
seed: 19077
regions: {ra: 1, rb: 1, rc: 3, rd: 1, re: 3}
meetings:
  - name: main
    copies: 1
    senders: {rb: 2, rd: 1}
    attendees: {ra: 3, rb: 2, rc: 4, rd: 1, re: 3}
    join_over: 509ms
    speaker: {every: 2.556s}
    media: {layers: [150kbps, 250kbps, 500kbps], fps: [15, 15, 15]}
    attendee_turnover: 100%
    views:
      - {share: 50%, mode: explicit, stage: high, tiles: 1, tile_layer: low, access: {delay: 21ms, loss: 0.3%}}
      - {share: 50%, mode: explicit, stage: medium, tiles: 1, tile_layer: medium, page_every: 5.135s, keyframe_requests: 200ms}
trunks:
  - {between: [ra, rb], delay: 48ms, loss: 2%, burst: 3}
  - {between: [ra, rc], delay: 48ms, loss: 2%, burst: 3, queue: 500ms}
  - {between: [ra, rd], delay: 48ms, loss: 1%, burst: 3, reorder: 1%}
  - {between: [rd, re], delay: 48ms}
  - {between: [rc, rd], delay: 48ms, loss: 2%, burst: 1, jitter: 2ms}
  - {between: [rb, re], delay: 48ms, duplicate: 5%}
events:
  - {at: 1.666s, drain: speaker-home, disk: empty, restart_after: 1.375s}
  - {at: 4.966s, partition: [[rd-1], [re-2, re-1]], one_way: false, for: 129ms}
duration: 9.266s
