name: two-links-after-a-short-partition
seed: 7501532
regions: {ra: 4, rb: 1, rc: 2}
lan: {delay: 1ms, loss: 0%}
meetings:
  - name: main
    copies: 1
    senders: {ra: 1, rc: 1}
    attendees: {ra: 6, rb: 2, rc: 1}
    join_over: 1.358s
    speaker: {every: 2.536s}
    media: {layers: [150kbps, 250kbps, 500kbps], fps: [15, 15, 15]}
    attendee_turnover: 100%
    views:
      - {share: 50%, mode: explicit, stage: high, tiles: 1, tile_layer: low, page_every: 3.711s}
      - {share: 50%, mode: explicit, stage: high, tiles: 3, tile_layer: low}
trunks:
  - {between: [ra, rb], delay: 55ms, jitter: 3ms}
  - {between: [ra, rc], delay: 65ms, jitter: 5ms, duplicate: 1%}
events:
  - {at: 1576ms, partition: [[ra-2, rc-2], [ra-1, ra-3, ra-4, rc-1]], one_way: true, for: 405ms}
duration: 5276ms
