# The trunk carries every base layer, and no high one.
name: thin-trunk
seed: 1
duration: 10s
regions: {east: 1, west: 1}
trunks:
  - {between: [east, west], delay: 20ms, capacity: 1200kbps}
meetings:
  - name: main
    senders: {east: 3}
    attendees: {west: 2}
    join_over: 500ms
    speaker: {every: 2s}
    views:
      - {share: 100%, mode: explicit, stage: high, tiles: 2, tile_layer: low}
