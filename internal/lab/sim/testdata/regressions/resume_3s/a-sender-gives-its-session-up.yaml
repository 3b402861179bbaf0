# A sender's unsaved session is refused, and it joins afresh. Its first source must not stay listed.
name: invented-910281
seed: 910281
regions: {ra: 3, rb: 5, rc: 1, rd: 5, re: 5, rf: 5}
meetings:
  - name: main
    copies: 1
    senders: {rc: 2}
    attendees: {ra: 2, rb: 1, rd: 5, re: 1, rf: 3}
    join_over: 1.185s
    speaker: {every: 2.23s}
    media: {layers: [150kbps, 250kbps, 500kbps], fps: [15, 15, 15]}
    sender_turnover: 5.785s
    views:
      - {share: 50%, mode: explicit, stage: none, tiles: 1, tile_layer: low, access: {delay: 1ms, loss: 1%}}
      - {share: 50%, mode: explicit, stage: none, tiles: 3, tile_layer: low, page_every: 5.483s, access: {delay: 26ms, loss: 0%}}
trunks:
  - {between: [ra, rb], delay: 16ms, loss: 1%, burst: 3, reorder: 1%, duplicate: 1%}
  - {between: [rb, rc], delay: 16ms, queue: 500ms}
  - {between: [rc, rd], delay: 16ms, loss: 2%, burst: 3, duplicate: 1%, queue: 500ms}
  - {between: [rd, re], delay: 16ms, jitter: 5ms}
  - {between: [re, rf], delay: 16ms, reorder: 1%}
events:
  - {at: 1.288s, trunk: [rb, rc], set: {capacity: 300kbps}, for: 2.991s}
  - {at: 6.96s, trunk: [rd, re], set: {delay: 150ms}, for: 4.156s}
  - {at: 11.129s, isolate: busiest-transit, for: 2.084s}
duration: 17.268s
