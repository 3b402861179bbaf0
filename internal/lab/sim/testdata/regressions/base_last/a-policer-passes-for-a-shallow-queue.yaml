# Jitter looked like a short wait, so one train on saved tokens raised the estimate.
name: a-policer-passes-for-a-shallow-queue
seed: 2
duration: 8s
regions: {a: 1}
meetings:
  - name: main
    senders: {a: 5}
    attendees: {a: 16}
    join_over: 2s
    speaker: {every: 2s}
    media: {keyframe_ratio: 6}
    views:
      - {share: 100%, mode: follow, stage: high, tiles: 2, tile_layer: low, access: {capacity: 1100kbps, policer: 94kB, delay: 20ms, jitter: 10ms}}
