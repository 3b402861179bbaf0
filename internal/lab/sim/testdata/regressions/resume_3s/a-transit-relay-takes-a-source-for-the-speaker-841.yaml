name: invented-841
seed: 841
regions: {ra: 4, rb: 2, rc: 1}
meetings:
  - name: small
    copies: 3
    senders: {rb: 1, rc: 1}
    attendees: {ra: 2}
    join_over: 1.211s
    speaker: {every: 3.761s}
    media: {layers: [150kbps, 250kbps, 500kbps], fps: [15, 15, 15]}
    views:
      - {share: 50%, mode: follow, stage: none, tiles: 2, tile_layer: low}
      - {share: 50%, mode: follow, stage: high, tiles: 3, tile_layer: low, page_every: 3.269s}
trunks:
  - {between: [ra, rb], delay: 38ms, loss: 1%, burst: 2, jitter: 4ms, reorder: 1%, queue: 500ms, capacity: 2070kbps}
  - {between: [rb, rc], delay: 38ms, jitter: 1ms, capacity: 1350kbps}
  - {between: [ra, rc], delay: 38ms, loss: 1%, burst: 3, jitter: 5ms, queue: 10ms, capacity: 1350kbps, policer: 32kB}
events:
  - {at: 2.26s, trunk: [ra, rc], set: {jitter: 30ms}, for: 2.861s}
  - {at: 8.299s, trunk: [ra, rb], set: {capacity: 990kbps}, for: 3.601s}
  - {at: 13.228s, stutter: busiest-transit, stop: 24ms, run: 78ms, for: 4.903s}
duration: 20.434s
