# Each relay waits 1.8 s before it tells of a lower layer, and a move starts that wait again.
name: notice-clock-starts-again-at-a-move
seed: 7100515
regions: {ra: 3, rb: 3, rc: 3, rd: 3}
meetings:
  - name: small
    copies: 4
    senders: {ra: 1, rd: 1}
    attendees: {rb: 1, rd: 1}
    join_over: 1.085s
    speaker: {every: 2.712s}
    media: {layers: [150kbps, 250kbps, 500kbps], fps: [15, 15, 15]}
    attendee_turnover: 100%
    sender_access: {delay: 18ms, loss: 0.5%}
    views:
      - {share: 50%, mode: explicit, stage: high, tiles: 2, tile_layer: medium}
      - {share: 50%, mode: explicit, stage: high, tiles: 2, tile_layer: medium, keyframe_requests: 200ms}
trunks:
  - {between: [ra, rb], delay: 22ms, loss: 1%, burst: 1, capacity: 2400kbps, policer: 188kB}
  - {between: [rb, rc], delay: 22ms, loss: 2%, burst: 3, capacity: 2760kbps}
  - {between: [rc, rd], delay: 22ms, jitter: 5ms, duplicate: 1%, capacity: 2880kbps, policer: 636kB}
  - {between: [ra, rd], delay: 22ms, loss: 1%, burst: 1, jitter: 5ms, capacity: 2400kbps, policer: 18kB}
events:
  - {at: 1.204s, crash: speaker-home, disk: old, restart_after: 780ms}
  - {at: 1.233s, crash: busiest, restart_after: 2.795s}
  - {at: 5.972s, throttle: ra, to: 92%, for: 2.168s}
duration: 10.458s
