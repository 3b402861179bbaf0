# Jitter is half as long as the queue, and hides the wait behind a download.
name: download-on-a-jittery-line
seed: 1
duration: 16s
regions: {east: 1}
meetings:
  - name: main
    attendees: {east: 24}
    join_over: 2s
    senders: {east: 6}
    speaker: {every: 2s}
    views:
      - {share: 100%, mode: explicit, stage: high, tiles: 3, tile_layer: low, access: {capacity: 4Mbps, delay: 20ms, jitter: 20ms, queue: 36ms, download: true}}
