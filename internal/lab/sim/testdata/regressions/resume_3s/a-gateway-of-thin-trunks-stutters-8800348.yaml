# A gateway ran for 8 ms in 123, and kept its thin trunks.
name: a-gateway-of-thin-trunks-stutters-8800348
seed: 8800348
regions: {ra: 4, rb: 1, rc: 2, rd: 3, re: 3}
meetings:
  - name: small
    copies: 3
    senders: {ra: 1, rc: 1}
    attendees: {rb: 1, rd: 1}
    join_over: 1.48s
    speaker: {every: 2.041s}
    media: {layers: [150kbps, 250kbps, 500kbps], fps: [15, 15, 15]}
    attendee_turnover: 100%
    sender_access: {delay: 22ms, loss: 0%}
    views:
      - {share: 50%, mode: explicit, stage: high, tiles: 3, tile_layer: medium}
      - {share: 50%, mode: explicit, stage: none, tiles: 2, tile_layer: low, page_every: 3.124s, access: {delay: 8ms, loss: 0%}}
trunks:
  - {between: [ra, rb], delay: 34ms, loss: 0.3%, burst: 1, queue: 10ms, capacity: 1350kbps, policer: 231kB}
  - {between: [ra, rc], delay: 34ms, jitter: 4ms, capacity: 1350kbps, policer: 18kB}
  - {between: [rc, rd], delay: 34ms, loss: 1%, burst: 1, capacity: 1620kbps, policer: 280kB}
  - {between: [rc, re], delay: 34ms, reorder: 1%, capacity: 2160kbps, policer: 69kB}
  - {between: [ra, re], delay: 34ms, loss: 0.3%, burst: 1, jitter: 4ms, reorder: 1%, capacity: 2250kbps, policer: 69kB}
  - {between: [rb, re], delay: 34ms, loss: 0.3%, burst: 3, jitter: 1ms, capacity: 1710kbps, policer: 17kB}
events:
  - {at: 3s, throttle: all, to: 189%, for: 6.753s}
  - {at: 12.692s, stutter: busiest-transit, stop: 115ms, run: 8ms, for: 4.605s}
  - {at: 16.532s, crash: busiest-transit, restart_after: 3.982s}
  - {at: 22.926s, throttle: busiest-transit, to: 54%, for: 5.169s}
duration: 30.848s
