# A relay that is stopped for about 100 ms at a time takes that for a quota, and gives up its viewers though it has CPU to spare.
name: stutter-taken-for-a-quota
seed: 7101738
regions: {ra: 1, rb: 2, rc: 2, rd: 1, re: 2}
meetings:
  - name: main
    copies: 1
    senders: {ra: 1, rb: 1, re: 2}
    attendees: {ra: 3, rb: 1, rc: 1, rd: 2, re: 1}
    join_over: 353ms
    speaker: {every: 2.99s}
    views:
      - {share: 50%, mode: follow, stage: medium, tiles: 3, tile_layer: medium}
      - {share: 50%, mode: follow, stage: high, tiles: 2, tile_layer: medium, page_every: 2.803s}
  - name: side
    copies: 1
    senders: {rb: 1, rc: 1}
    attendees: {ra: 3, rb: 1, rc: 1, rd: 2, re: 2}
    join_over: 439ms
    speaker: {every: 3.76s}
    media: {layers: [150kbps, 250kbps, 500kbps], fps: [15, 15, 15]}
    views:
      - {share: 50%, mode: follow, stage: high, tiles: 3, tile_layer: medium, access: {delay: 6ms, loss: 0%}}
      - {share: 50%, mode: explicit, stage: medium, tiles: 2, tile_layer: low}
trunks:
  - {between: [ra, rb], delay: 25ms, loss: 1%, burst: 1, jitter: 1ms, reorder: 5%}
  - {between: [rb, rc], delay: 25ms, loss: 2%, burst: 1, queue: 200ms}
  - {between: [rc, rd], delay: 25ms, loss: 0.3%, burst: 1}
  - {between: [rd, re], delay: 25ms, loss: 0.3%, burst: 1, jitter: 5ms, duplicate: 1%}
  - {between: [ra, re], delay: 25ms, loss: 0.3%, burst: 1, reorder: 5%}
events:
  - {at: 2.833s, stutter: random, stop: 103ms, run: 19ms, for: 3.63s}
  - {at: 9.925s, crash: busiest, disk: empty, restart_after: 1.237s}
  - {at: 14.319s, crash: speaker-home, disk: empty, restart_after: 1.03s}
  - {at: 14.592s, crash: busiest-transit, restart_after: 1.209s}
duration: 19.049s
