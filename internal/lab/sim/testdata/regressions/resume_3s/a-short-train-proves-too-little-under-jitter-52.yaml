name: thin-and-jittery
seed: 52
duration: 12s
regions: {east: 3, west: 2}
trunks:
  - {between: [east, west], capacity: 400Mbps, delay: 60ms, loss: 0.5%}
meetings:
  - name: m
    attendees: {east: 1}
    join_over: 2s
    senders: {east: 6, west: 6}
    speaker: {every: 2s}
    views:
      - {share: 100%, mode: explicit, stage: high, tiles: 4, tile_layer: low, access: {capacity: 1100kbps, delay: 45ms, jitter: 30ms, loss: 1%, burst: 3, queue: 800ms}}
