# Both ends of a trunk split, and a relay loses the far gateway before it loses its own neighbours.
name: invented-740909
seed: 740909
regions: {ra: 3, rb: 5, rc: 3, rd: 2}
lan: {delay: 1ms, loss: 0%}
meetings:
  - name: main
    copies: 1
    senders: {ra: 1, rb: 3}
    attendees: {ra: 5, rb: 4, rc: 3, rd: 1}
    join_over: 1.447s
    speaker: {every: 2.122s}
    media: {layers: [150kbps, 250kbps, 500kbps], fps: [15, 15, 15]}
    sender_access: {delay: 12ms, loss: 0%}
    views:
      - {share: 50%, mode: explicit, stage: high, tiles: 1, tile_layer: medium}
      - {share: 50%, mode: follow, stage: high, tiles: 1, tile_layer: low, page_every: 3.514s}
trunks:
  - {between: [ra, rb], delay: 4ms, loss: 1%, burst: 3, jitter: 1ms}
  - {between: [ra, rc], delay: 79ms, loss: 0.3%, burst: 1, reorder: 1%, queue: 20ms}
  - {between: [rc, rd], delay: 28ms, loss: 1%, burst: 1}
events:
  - {at: 1451ms, partition: [[ra-1, ra-2, rb-3, rb-4, rb-5], [ra-3, rb-1, rb-2]], one_way: false, for: 2198ms}
duration: 5151ms
