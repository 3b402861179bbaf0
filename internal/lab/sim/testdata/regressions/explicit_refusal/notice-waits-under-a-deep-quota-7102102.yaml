# Under a deep CPU quota a slot's notice is made only in a flush, and then waits behind pongs and greetings.
name: notice-waits-under-a-deep-quota
seed: 7102102
regions: {ra: 1, rb: 1, rc: 1}
meetings:
  - name: small
    copies: 4
    senders: {rb: 1, rc: 1}
    attendees: {ra: 1, rb: 1}
    join_over: 607ms
    speaker: {every: 2.671s}
    media: {layers: [150kbps, 250kbps, 500kbps], fps: [15, 15, 15]}
    attendee_turnover: 100%
    views:
      - {share: 50%, mode: explicit, stage: medium, tiles: 1, tile_layer: medium}
      - {share: 50%, mode: follow, stage: medium, tiles: 2, tile_layer: low}
trunks:
  - {between: [ra, rb], delay: 9ms, jitter: 5ms, queue: 500ms, capacity: 2640kbps}
  - {between: [rb, rc], delay: 30ms, loss: 1%, burst: 1, jitter: 1ms, capacity: 1800kbps, policer: 55kB}
events:
  - {at: 3s, throttle: all, to: 22%, for: 3.917s}
  - {at: 8.857s, isolate: busiest-transit, for: 1.707s}
duration: 15.012s
