name: invented-93
seed: 93
regions: {ra: 1, rb: 3, rc: 3, rd: 3}
lan: {delay: 0s, loss: 0%}
meetings:
  - name: main
    copies: 1
    senders: {rb: 1, rd: 1}
    attendees: {ra: 3, rb: 3, rc: 1, rd: 3}
    join_over: 1.463s
    speaker: {every: 2.784s}
    media: {layers: [150kbps, 250kbps, 500kbps], fps: [15, 15, 15]}
    sender_access: {delay: 6ms, loss: 0.5%}
    views:
      - {share: 50%, mode: explicit, stage: none, tiles: 3, tile_layer: medium, page_every: 2.176s}
      - {share: 50%, mode: follow, stage: high, tiles: 1, tile_layer: medium, page_every: 4.113s}
trunks:
  - {between: [ra, rb], delay: 71ms, loss: 0.3%, burst: 1, jitter: 5ms, queue: 10ms}
  - {between: [rb, rc], delay: 10ms, loss: 1%, burst: 1, queue: 20ms}
  - {between: [rc, rd], delay: 64ms, loss: 0.3%, burst: 2, reorder: 5%, queue: 200ms}
  - {between: [ra, rd], delay: 66ms, reorder: 1%, duplicate: 5%, queue: 500ms}
events:
  - {at: 1.626s, crash: speaker-home, disk: old, restart_after: 3.547s}
  - {at: 8.342s, pause: busiest-transit, for: 2.597s}
  - {at: 12.981s, trunk: [ra, rd], set: {capacity: 300kbps}, for: 5.233s}
duration: 19.996s
