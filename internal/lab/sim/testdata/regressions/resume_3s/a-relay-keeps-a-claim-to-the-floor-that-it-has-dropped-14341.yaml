name: invented-14341
seed: 14341
regions: {ra: 1, rb: 5, rc: 1}
meetings:
  - name: small
    copies: 5
    senders: {ra: 1, rc: 1}
    attendees: {rb: 1, rc: 1}
    join_over: 1.072s
    speaker: {every: 3.764s}
    media: {layers: [150kbps, 250kbps, 500kbps], fps: [15, 15, 15]}
    views:
      - {share: 50%, mode: follow, stage: high, tiles: 3, tile_layer: low}
      - {share: 50%, mode: follow, stage: medium, tiles: 2, tile_layer: low, page_every: 5.122s}
trunks:
  - {between: [ra, rb], delay: 51ms, jitter: 3ms, capacity: 3150kbps}
  - {between: [rb, rc], delay: 51ms, loss: 0.3%, burst: 1, jitter: 4ms, queue: 500ms, capacity: 3000kbps}
events:
  - {at: 2.945s, trunk: [rb, rc], set: {capacity: 2550kbps}, for: 3.595s}
  - {at: 7.588s, isolate: busiest-transit, for: 1.259s}
  - {at: 12.009s, pause: last-ack, for: 691ms}
duration: 16.309s
