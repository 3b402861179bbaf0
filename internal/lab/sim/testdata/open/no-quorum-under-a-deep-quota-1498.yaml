# A whole cell gets a tenth of its CPU, and its clients leave it for the next region.
name: no-quorum-under-a-deep-quota
seed: 1498
regions: {ra: 3, rb: 3}
meetings:
  - name: main
    copies: 1
    senders: {ra: 2, rb: 1}
    attendees: {ra: 3, rb: 4}
    join_over: 553ms
    speaker: {every: 2.244s}
    attendee_turnover: 100%
    views:
      - {share: 50%, mode: follow, stage: high, tiles: 1, tile_layer: low, page_every: 5.438s, access: {delay: 8ms, loss: 1%}}
      - {share: 50%, mode: follow, stage: medium, tiles: 3, tile_layer: medium, page_every: 4.192s}
trunks:
  - {between: [ra, rb], delay: 18ms}
events:
  - {at: 4s, throttle: ra, to: 10%, for: 6.198s}
duration: 12s
