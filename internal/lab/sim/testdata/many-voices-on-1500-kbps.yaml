# Five meetings share a trunk that is squeezed to 1.5 Mbps. Their voices take nearly half of it.
name: many-voices-on-1500-kbps
seed: 1001492
regions: {ra: 4, rb: 2, rc: 3}
lan: {delay: 0s, loss: 0%}
meetings:
  - name: small
    copies: 5
    senders: {ra: 1, rb: 1}
    attendees: {rb: 1, rc: 1}
    join_over: 1.34s
    speaker: {every: 2.298s}
    audio: {rate: 32kbps, voices: 3, murmur: 10%}
    media: {layers: [150kbps, 250kbps, 500kbps], fps: [15, 15, 15]}
    views:
      - {share: 50%, mode: follow, stage: medium, tiles: 3, tile_layer: low, page_every: 3.619s}
      - {share: 50%, mode: explicit, stage: medium, tiles: 2, tile_layer: medium, page_every: 3.033s, access: {delay: 11ms, loss: 1%}}
trunks:
  - {between: [ra, rb], delay: 29ms, loss: 2%, burst: 1, jitter: 1ms, capacity: 4350kbps}
  - {between: [rb, rc], delay: 22ms, loss: 1%, burst: 3, queue: 10ms, capacity: 4200kbps}
events:
  - {at: 1.864s, trunk: [ra, rb], set: {capacity: 4050kbps}, for: 4.678s}
  - {at: 9.357s, trunk: [rb, rc], set: {capacity: 1500kbps}, for: 5.122s}
duration: 17.684s
