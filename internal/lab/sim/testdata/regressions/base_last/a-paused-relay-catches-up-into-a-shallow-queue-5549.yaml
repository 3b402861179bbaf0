name: invented-5549
seed: 5549
regions: {ra: 3, rb: 2, rc: 1, rd: 2, re: 1, rf: 3}
meetings:
  - name: small
    copies: 3
    senders: {ra: 1, re: 1}
    attendees: {re: 1, rf: 1}
    join_over: 371ms
    speaker: {every: 3.193s}
    media: {layers: [150kbps, 250kbps, 500kbps], fps: [15, 15, 15]}
    attendee_turnover: 100%
    sender_access: {delay: 15ms, loss: 0%}
    views:
      - {share: 50%, mode: explicit, stage: high, tiles: 3, tile_layer: low, page_every: 2.46s}
      - {share: 50%, mode: follow, stage: high, tiles: 1, tile_layer: low, page_every: 3.432s, access: {delay: 23ms, loss: 1%}}
trunks:
  - {between: [ra, rb], delay: 47ms, loss: 1%, burst: 2, jitter: 5ms, capacity: 1440kbps}
  - {between: [rb, rc], delay: 47ms, loss: 1%, burst: 1, capacity: 1530kbps}
  - {between: [rc, rd], delay: 47ms, loss: 1%, burst: 3, jitter: 2ms, duplicate: 1%, capacity: 1710kbps}
  - {between: [rd, re], delay: 47ms, jitter: 1ms, reorder: 5%, queue: 20ms, capacity: 2250kbps}
  - {between: [re, rf], delay: 47ms, queue: 10ms, capacity: 2070kbps}
events:
  - {at: 2.518s, pause: busiest, for: 333ms}
  - {at: 5.818s, trunk: [ra, rb], set: {capacity: 720kbps}, for: 5.869s}
duration: 13.626s
