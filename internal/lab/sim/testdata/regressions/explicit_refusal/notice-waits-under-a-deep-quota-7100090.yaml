# Under a deep CPU quota a slot's notice is made only in a flush, and then waits behind pongs and greetings.
name: notice-waits-under-a-deep-quota
seed: 7100090
regions: {ra: 1, rb: 3}
meetings:
  - name: main
    copies: 1
    senders: {ra: 1, rb: 1}
    attendees: {ra: 3, rb: 1}
    join_over: 1.06s
    speaker: {every: 2.707s}
    media: {layers: [150kbps, 250kbps, 500kbps], fps: [15, 15, 15]}
    attendee_turnover: 100%
    sender_access: {delay: 20ms, loss: 0%}
    views:
      - {share: 50%, mode: explicit, stage: none, tiles: 1, tile_layer: low}
      - {share: 50%, mode: explicit, stage: high, tiles: 3, tile_layer: low, access: {delay: 4ms, loss: 0%}}
trunks:
  - {between: [ra, rb], delay: 7ms, jitter: 1ms}
events:
  - {at: 3s, throttle: ra, to: 68%, for: 5.654s}
  - {at: 9.868s, throttle: busiest, to: 26%, for: 6.708s}
duration: 17.973s
