name: invented-11875
seed: 11875
regions: {ra: 3, rb: 5, rc: 1, rd: 1, re: 1, rf: 1}
lan: {delay: 0s, loss: 0.2%}
meetings:
  - name: main
    copies: 1
    senders: {rb: 1, rd: 2, rf: 1}
    attendees: {ra: 3, rb: 2, rc: 2, rd: 2, rf: 1}
    join_over: 1.126s
    speaker: {every: 3.521s}
    sender_access: {delay: 11ms, loss: 0%}
    views:
      - {share: 50%, mode: explicit, stage: high, tiles: 2, tile_layer: low, access: {delay: 8ms, loss: 0%}}
      - {share: 50%, mode: follow, stage: none, tiles: 2, tile_layer: low, page_every: 3.484s, access: {delay: 8ms, loss: 1%}}
trunks:
  - {between: [ra, rb], delay: 71ms, jitter: 2ms}
  - {between: [rb, rc], delay: 39ms, jitter: 1ms, queue: 200ms}
  - {between: [rc, rd], delay: 77ms, loss: 2%, burst: 1, reorder: 5%, duplicate: 5%}
  - {between: [rd, re], delay: 47ms, queue: 10ms}
  - {between: [re, rf], delay: 52ms, loss: 2%, burst: 2, jitter: 3ms}
  - {between: [ra, rf], delay: 75ms, loss: 0.3%, burst: 2, jitter: 1ms}
events:
  - {at: 1.117s, trunk: [rc, rd], set: {capacity: 420kbps}, for: 3.039s}
  - {at: 4.474s, trunk: [ra, rf], set: {reorder: 20%, duplicate: 20%}, for: 4.035s}
duration: 11.247s
