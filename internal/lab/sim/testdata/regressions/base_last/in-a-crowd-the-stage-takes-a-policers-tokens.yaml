name: deep-bucket-crowd
seed: 1
duration: 2s
regions: {east: 1, west: 1}
trunks:
  - {between: [east, west], delay: 40ms}
meetings:
  - name: town-hall
    attendees: {west: 150}
    join_over: 4s
    senders: {east: 4, west: 2}
    speaker: {every: 1s}
    views:
      - {share: 100%, mode: explicit, stage: high, tiles: 2, tile_layer: low, access: {capacity: 800kbps, delay: 30ms, policer: 200kB}}
