# A download starts as viewers join, on thin lines with shallow queues that they never see empty.
name: download-at-a-join
seed: 1
duration: 8s
regions: {east: 1}
meetings:
  - name: main
    attendees: {east: 24}
    join_over: 2s
    senders: {east: 6}
    speaker: {every: 2s}
    views:
      - {share: 50%, mode: explicit, stage: high, tiles: 2, tile_layer: low, access: {capacity: 2500kbps, delay: 14ms, queue: 60ms, download: true}}
      - {share: 50%, mode: explicit, stage: high, tiles: 3, tile_layer: low, access: {capacity: 5500kbps, delay: 24ms, jitter: 7ms, queue: 36ms, download: true}}
