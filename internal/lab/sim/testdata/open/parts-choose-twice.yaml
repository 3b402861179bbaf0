name: parts-choose-twice
seed: 1668
regions: {ra: 4, rb: 5, rc: 1, rd: 4, re: 2}
lan: {delay: 1ms, loss: 0.2%}
meetings:
  - name: main
    copies: 1
    senders: {ra: 1, rb: 1}
    attendees: {ra: 3, rd: 2, re: 2}
    join_over: 978ms
    speaker: {every: 1.905s}
    media: {layers: [150kbps, 250kbps, 500kbps], fps: [15, 15, 15]}
    views:
      - {share: 50%, mode: follow, stage: high, tiles: 3, tile_layer: low}
      - {share: 50%, mode: explicit, stage: high, tiles: 1, tile_layer: low}
  - name: side
    copies: 1
    senders: {re: 1}
    attendees: {ra: 4, rb: 3, rc: 2, rd: 1, re: 1}
    join_over: 1.437s
    speaker: {every: 2.684s}
    media: {layers: [150kbps, 250kbps, 500kbps], fps: [15, 15, 15]}
    sender_access: {delay: 2ms, loss: 0.5%}
    views:
      - {share: 50%, mode: explicit, stage: high, tiles: 3, tile_layer: medium, access: {delay: 16ms, loss: 0%}}
      - {share: 50%, mode: explicit, stage: high, tiles: 3, tile_layer: low}
trunks:
  - {between: [ra, rb], delay: 24ms, loss: 1%, burst: 2}
  - {between: [rb, rc], delay: 24ms, loss: 2%, burst: 1, jitter: 3ms}
  - {between: [rc, rd], delay: 24ms, loss: 2%, burst: 1, jitter: 4ms, queue: 200ms}
  - {between: [rd, re], delay: 24ms}
  - {between: [ra, re], delay: 24ms, loss: 0.3%, burst: 3, reorder: 5%, queue: 20ms}
events:
  - {at: 1325ms, partition: [[ra-1, ra-2, rb-1, rb-2, rb-3, rb-4, rd-2, rd-3, rd-4, re-2], [ra-3, ra-4, rb-5, rc-1, re-1]], one_way: true, for: 3200ms}
duration: 5025ms
