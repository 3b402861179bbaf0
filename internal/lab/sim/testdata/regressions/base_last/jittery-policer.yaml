# A policer is there from the start, on lines with heavy jitter, which makes a first burst look like a queue.
name: jittery-policer
seed: 13
duration: 10s
regions: {east: 1}
meetings:
  - name: main
    attendees: {east: 100}
    join_over: 2s
    senders: {east: 7}
    audio: {}
    speaker: {every: 2s}
    views:
      - {share: 100%, mode: explicit, stage: high, tiles: 2, tile_layer: low, access: {capacity: 1Mbps, delay: 20ms, policer: 50kB, jitter: 30ms}}
