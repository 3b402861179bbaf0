# A resume with the token alone finds only an old view, and no majority is in reach.
name: invented-740435
seed: 740435
regions: {ra: 5, rb: 4, rc: 3, rd: 2}
meetings:
  - name: main
    copies: 1
    senders: {ra: 1, rc: 1}
    attendees: {rb: 1, rc: 3}
    join_over: 662ms
    speaker: {every: 2.583s}
    media: {layers: [150kbps, 250kbps, 500kbps], fps: [15, 15, 15]}
    sender_access: {delay: 20ms, loss: 0.5%}
    views:
      - {share: 50%, mode: explicit, stage: none, tiles: 3, tile_layer: low, page_every: 2.018s, access: {delay: 15ms, loss: 0.3%}}
      - {share: 50%, mode: explicit, stage: high, tiles: 1, tile_layer: medium}
  - name: side
    copies: 1
    senders: {rb: 1}
    attendees: {ra: 4, rc: 3, rd: 3}
    join_over: 440ms
    speaker: {every: 3.697s}
    media: {layers: [150kbps, 250kbps, 500kbps], fps: [15, 15, 15]}
    sender_access: {delay: 2ms, loss: 0%}
    views:
      - {share: 50%, mode: explicit, stage: none, tiles: 2, tile_layer: medium}
      - {share: 50%, mode: follow, stage: medium, tiles: 2, tile_layer: medium}
trunks:
  - {between: [ra, rb], delay: 9ms, loss: 0.3%, burst: 1, duplicate: 1%, queue: 200ms}
  - {between: [rb, rc], delay: 9ms, loss: 0.3%, burst: 3}
  - {between: [rc, rd], delay: 9ms, loss: 1%, burst: 1, duplicate: 1%}
  - {between: [ra, rd], delay: 9ms, loss: 0.3%, burst: 1, reorder: 5%}
events:
  - {at: 1593ms, partition: [[ra-1, ra-2, rb-1, rb-4, rc-1, rc-2, rc-3, rd-2], [ra-3, ra-4, ra-5, rb-2, rb-3, rd-1]], one_way: false, for: 3200ms}
duration: 5293ms
