# A relay under a quota answers ICE checks but not the join. The client's limit on a reply applies only while the relay is silent, so it waits
# on.
name: join-unanswered-under-a-quota
seed: 7100004
regions: {ra: 4, rb: 2, rc: 3, rd: 3, re: 2}
lan: {delay: 0s, loss: 0%}
meetings:
  - name: main
    copies: 1
    senders: {ra: 1, rb: 1}
    attendees: {ra: 1, rb: 1, rd: 2}
    join_over: 1.178s
    speaker: {every: 2.596s}
    media: {layers: [150kbps, 250kbps, 500kbps], fps: [15, 15, 15]}
    sender_turnover: 4.935s
    views:
      - {share: 50%, mode: explicit, stage: high, tiles: 3, tile_layer: medium, page_every: 4.384s}
      - {share: 50%, mode: explicit, stage: medium, tiles: 2, tile_layer: medium, page_every: 3.477s, keyframe_requests: 200ms}
trunks:
  - {between: [ra, rb], delay: 25ms, queue: 500ms}
  - {between: [rb, rc], delay: 25ms, loss: 1%, burst: 1, jitter: 5ms, reorder: 1%}
  - {between: [rc, rd], delay: 25ms}
  - {between: [rd, re], delay: 25ms, loss: 2%, burst: 2, reorder: 5%}
  - {between: [ra, re], delay: 25ms, loss: 1%, burst: 1, duplicate: 5%}
events:
  - {at: 2.885s, crash: speaker-home, disk: old, restart_after: 4.567s}
  - {at: 9.394s, throttle: ra, to: 59%, for: 4.032s}
  - {at: 16.106s, stutter: busiest-transit, stop: 22ms, run: 10ms, for: 4.327s}
  - {at: 20.378s, crash: busiest-transit, restart_after: 1.97s}
duration: 25.491s
