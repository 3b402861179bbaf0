name: invented-8572
seed: 8572
regions: {ra: 1, rb: 4}
meetings:
  - name: main
    copies: 1
    senders: {ra: 2}
    attendees: {ra: 2, rb: 5}
    join_over: 1.226s
    speaker: {every: 2.717s}
    media: {layers: [150kbps, 250kbps, 500kbps], fps: [15, 15, 15]}
    attendee_turnover: 100%
    sender_access: {delay: 17ms, loss: 0%}
    views:
      - {share: 50%, mode: follow, stage: high, tiles: 1, tile_layer: low, access: {delay: 29ms, loss: 1%}}
      - {share: 50%, mode: explicit, stage: none, tiles: 3, tile_layer: low, page_every: 3.695s, access: {delay: 12ms, loss: 0.3%}}
trunks:
  - {between: [ra, rb], delay: 66ms, jitter: 5ms}
events:
  - {at: 1.514s, crash: rb-1, restart_after: 1.765s}
  - {at: 1.514s, crash: rb-2, restart_after: 1.581s}
  - {at: 1.514s, crash: rb-3, restart_after: 1.826s}
  - {at: 1.514s, crash: rb-4, restart_after: 1.795s}
  - {at: 5.996s, drain: busiest, disk: kept, restart_after: 158ms}
duration: 10.296s
