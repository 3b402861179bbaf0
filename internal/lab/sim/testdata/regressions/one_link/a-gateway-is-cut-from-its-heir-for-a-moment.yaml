# A gateway is cut from its heir and its far end for less than a lease, while a neighbour hears both.
name: a-gateway-is-cut-from-its-heir-for-a-moment
seed: 1
regions: {ra: 3, rb: 1, rc: 1}
trunks:
  - {between: [ra, rb], delay: 45ms, loss: 1%}
  - {between: [ra, rc], delay: 75ms, loss: 1%}
meetings:
  - name: main
    senders: {ra: 3, rb: 1, rc: 1}
    attendees: {ra: 3, rb: 1, rc: 1}
    join_over: 300ms
    speaker: {every: 2s}
    media: {layers: [150kbps, 500kbps], fps: [15, 30]}
    views:
      - {share: 100%, mode: explicit, stage: medium, tiles: 5, tile_layer: medium}
events:
  - {at: 3500ms, within: 100ms, partition: [[ra-3], [ra-1, rb-1]], for: 280ms}
duration: 5500ms
