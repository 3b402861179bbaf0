# A download overflows a queue that is too shallow for a wait to stand in it. Higher layers went on, or came back.
name: download-fills-a-shallow-queue
seed: 1
duration: 24s
regions: {east: 1}
meetings:
  - name: main
    attendees: {east: 10}
    join_over: 2s
    senders: {east: 6}
    speaker: {every: 2s}
    views:
      - {share: 20%, mode: follow, stage: high, tiles: 3, tile_layer: low, access: {capacity: 6Mbps, delay: 7ms, queue: 40ms, download: true}}
      - {share: 20%, mode: follow, stage: high, tiles: 3, tile_layer: low, access: {capacity: 12Mbps, delay: 27ms, queue: 36ms, download: true}}
      - {share: 20%, mode: follow, stage: high, tiles: 2, tile_layer: low, access: {capacity: 20Mbps, delay: 24ms, queue: 40ms, download: true}}
      - {share: 20%, mode: follow, stage: high, tiles: 4, tile_layer: low, access: {capacity: 27Mbps, delay: 20ms, queue: 52ms, download: true}}
      - {share: 20%, mode: follow, stage: high, tiles: 3, tile_layer: low} # only a second with higher layers counts as a check
