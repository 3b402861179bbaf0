name: invented-6130
seed: 6130
regions: {ra: 3, rb: 4, rc: 1, rd: 2}
lan: {delay: 0s, loss: 1%}
meetings:
  - name: small
    copies: 3
    senders: {rb: 1, rc: 1}
    attendees: {ra: 1, rd: 1}
    join_over: 392ms
    speaker: {every: 3.148s}
    media: {layers: [150kbps, 250kbps, 500kbps], fps: [15, 15, 15]}
    sender_turnover: 8.961s
    views:
      - {share: 50%, mode: explicit, stage: none, tiles: 2, tile_layer: low, access: {delay: 19ms, loss: 0.3%}}
      - {share: 50%, mode: follow, stage: none, tiles: 1, tile_layer: medium, page_every: 4.042s}
trunks:
  - {between: [ra, rb], delay: 69ms, loss: 0.3%, burst: 2, queue: 500ms, capacity: 2340kbps}
  - {between: [ra, rc], delay: 68ms, loss: 1%, burst: 1, jitter: 3ms, reorder: 5%, capacity: 2610kbps}
  - {between: [ra, rd], delay: 69ms, capacity: 2340kbps}
events:
  - {at: 2.945s, pause: last-ack, for: 705ms}
  - {at: 6.245s, crash: rc-1, restart_after: 3.322s}
  - {at: 11.195s, pause: speaker-home, for: 3.819s}
duration: 18.623s
