# A trunk comes back at one end of a chain of six regions. A base layer waits for a keyframe from the other end.
name: invented-602341
seed: 166
regions: {ra: 3, rb: 5, rc: 2, rd: 4, re: 4, rf: 3}
meetings:
  - name: main
    copies: 1
    senders: {rb: 2, rc: 1, rf: 1}
    attendees: {ra: 2, rb: 1, rc: 2, rd: 2, re: 3}
    join_over: 1.49s
    speaker: {every: 2.884s}
    media: {layers: [150kbps, 250kbps, 500kbps], fps: [15, 15, 15]}
    views:
      - {share: 50%, mode: explicit, stage: high, tiles: 3, tile_layer: medium, page_every: 3.03s, access: {delay: 23ms, loss: 1%}}
      - {share: 50%, mode: explicit, stage: high, tiles: 3, tile_layer: low}
trunks:
  - {between: [ra, rb], delay: 61ms, loss: 0.3%, burst: 1, reorder: 5%}
  - {between: [rb, rc], delay: 80ms, loss: 2%, burst: 2}
  - {between: [rc, rd], delay: 60ms, loss: 2%, burst: 2, jitter: 3ms}
  - {between: [rd, re], delay: 76ms, loss: 1%, burst: 3, queue: 500ms}
  - {between: [re, rf], delay: 71ms, loss: 2%, burst: 1}
events:
  - {at: 1.951s, crash: busiest-transit, disk: empty, restart_after: 3.673s}
  - {at: 6.613s, trunk: [ra, rb], set: {loss: 100%}, for: 870ms}
  - {at: 8.543s, trunk: [ra, rb], set: {loss: 100%}, for: 503ms}
duration: 12.843s
