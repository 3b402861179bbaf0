# Under a deep CPU quota a slot's notice is made only in a flush, and then waits behind pongs and greetings.
name: notice-waits-under-a-deep-quota
seed: 7102755
regions: {ra: 2, rb: 2}
lan: {delay: 1ms, loss: 0%}
meetings:
  - name: main
    copies: 1
    senders: {ra: 1, rb: 2}
    attendees: {ra: 2, rb: 2}
    join_over: 327ms
    speaker: {every: 3.814s}
    media: {layers: [150kbps, 250kbps, 500kbps], fps: [15, 15, 15]}
    views:
      - {share: 50%, mode: follow, stage: high, tiles: 3, tile_layer: medium}
      - {share: 50%, mode: follow, stage: high, tiles: 2, tile_layer: low}
trunks:
  - {between: [ra, rb], delay: 7ms, loss: 1%, burst: 2}
events:
  - {at: 1.817s, crash: last-ack, disk: kept, restart_after: 1.616s}
  - {at: 6.633s, throttle: all, to: 16%, for: 3.172s}
duration: 12.54s
