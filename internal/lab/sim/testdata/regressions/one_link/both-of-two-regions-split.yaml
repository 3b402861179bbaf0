# Both regions of a cluster split inside, and all their relays still reach across the trunk.
name: both-of-two-regions-split
seed: 1
regions: {ra: 5, rb: 3}
trunks:
  - {between: [ra, rb], delay: 28ms, loss: 1%}
meetings:
  - name: main
    senders: {ra: 3, rb: 3}
    attendees: {ra: 3, rb: 3}
    join_over: 300ms
    speaker: {every: 2s}
    media: {layers: [150kbps, 500kbps], fps: [15, 30]}
    views:
      - {share: 100%, mode: explicit, stage: medium, tiles: 5, tile_layer: medium}
events:
  - {at: 3500ms, partition: [[ra-1, ra-2, ra-5], [ra-3, ra-4]], one_way: true, for: 1500ms}
  - {at: 3500ms, partition: [[rb-1, rb-2], [rb-3]], for: 1500ms}
duration: 5500ms
