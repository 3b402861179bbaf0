# A download overflows a viewer's queue again and again, whatever the relay sends. Higher layers went on beside it.
name: download-beside-a-viewer
seed: 1
duration: 12s
regions: {east: 1}
meetings:
  - name: main
    attendees: {east: 8}
    join_over: 2s
    senders: {east: 4}
    speaker: {every: 2s}
    views:
      - {share: 37.5%, mode: follow, stage: high, tiles: 3, tile_layer: low, access: {capacity: 12Mbps, delay: 15ms, jitter: 5ms, queue: 120ms, download: true}}
      - {share: 37.5%, mode: follow, stage: high, tiles: 3, tile_layer: low, access: {capacity: 100Mbps, delay: 10ms, jitter: 1ms, queue: 50ms, download: true}}
      - {share: 25%, mode: follow, stage: high, tiles: 3, tile_layer: low} # only a second with higher layers counts as a check
