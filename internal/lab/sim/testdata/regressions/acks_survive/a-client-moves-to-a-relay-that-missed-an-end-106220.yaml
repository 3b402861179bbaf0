name: invented-106220
seed: 106220
regions: {ra: 1, rb: 3, rc: 4, rd: 1}
meetings:
  - name: main
    copies: 1
    senders: {rb: 1, rc: 2, rd: 1}
    attendees: {ra: 2, rb: 2, rc: 3, rd: 3}
    join_over: 1.239s
    speaker: {every: 2.991s}
    media: {layers: [150kbps, 250kbps, 500kbps], fps: [15, 15, 15]}
    sender_turnover: 4.25s
    views:
      - {share: 50%, mode: explicit, stage: high, tiles: 2, tile_layer: low, page_every: 3.356s, keyframe_requests: 200ms}
      - {share: 50%, mode: explicit, stage: none, tiles: 2, tile_layer: low, access: {delay: 30ms, loss: 1%}}
trunks:
  - {between: [ra, rb], delay: 33ms, loss: 2%, burst: 3, duplicate: 1%, queue: 10ms}
  - {between: [rb, rc], delay: 33ms, loss: 0.3%, burst: 1, jitter: 1ms, queue: 10ms}
  - {between: [rc, rd], delay: 33ms, jitter: 3ms, duplicate: 1%}
events:
  - {at: 1.775s, trunk: [rc, rd], set: {loss: 100%}, for: 246ms}
  - {at: 3.45s, trunk: [rc, rd], set: {loss: 100%}, for: 823ms}
  - {at: 5.169s, trunk: [rc, rd], set: {loss: 100%}, for: 713ms}
  - {at: 8.469s, crash: rb-1, restart_after: 4.393s}
  - {at: 8.469s, crash: rb-2, restart_after: 4.259s}
  - {at: 8.469s, crash: rb-3, restart_after: 4.423s}
  - {at: 15.039s, trunk: [rc, rd], set: {capacity: 840kbps}, for: 4.755s}
duration: 21.612s
