name: only-path-comes-back-to-a-region
seed: 167
regions: {ra: 4, rb: 3, rc: 3, rd: 3, re: 3, rf: 3}
lan: {delay: 0s, loss: 1%}
meetings:
  - name: main
    copies: 1
    senders: {ra: 1, rc: 1, rf: 1}
    attendees: {ra: 3, rb: 3, rc: 2, rd: 3, re: 1, rf: 3}
    join_over: 733ms
    speaker: {every: 3.89s}
    media: {layers: [150kbps, 250kbps, 500kbps], fps: [15, 15, 15]}
    views:
      - {share: 50%, mode: follow, stage: none, tiles: 3, tile_layer: low, access: {delay: 9ms, loss: 0%}}
      - {share: 50%, mode: explicit, stage: medium, tiles: 2, tile_layer: medium, access: {delay: 3ms, loss: 1%}}
  - name: side
    copies: 1
    senders: {rb: 1, rc: 1}
    attendees: {rb: 2, rc: 2, rd: 2, rf: 1}
    join_over: 458ms
    speaker: {every: 3.583s}
    media: {layers: [150kbps, 250kbps, 500kbps], fps: [15, 15, 15]}
    views:
      - {share: 50%, mode: explicit, stage: high, tiles: 1, tile_layer: low}
      - {share: 50%, mode: explicit, stage: none, tiles: 2, tile_layer: low, page_every: 2.312s}
trunks:
  - {between: [ra, rb], delay: 11ms, loss: 2%, burst: 1}
  - {between: [ra, rc], delay: 41ms, loss: 1%, burst: 2, jitter: 5ms, reorder: 5%}
  - {between: [rb, rd], delay: 57ms, loss: 0.3%, burst: 3, jitter: 1ms, reorder: 1%, queue: 200ms}
  - {between: [rb, re], delay: 80ms, jitter: 4ms}
  - {between: [ra, rf], delay: 20ms, jitter: 1ms}
  - {between: [rc, rd], delay: 36ms, loss: 1%, burst: 1}
events:
  - {at: 1360ms, partition: [[ra-1, ra-2, rb-1, rb-2, rb-3, rd-1, rd-3, re-2, rf-1], [ra-3, ra-4, rc-1, rc-2, rc-3, rd-2, re-3]], one_way: false, for: 3200ms}
duration: 5060ms
