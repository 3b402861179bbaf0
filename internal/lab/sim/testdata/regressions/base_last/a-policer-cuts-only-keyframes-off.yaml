# The load is within the rate, so only keyframes lost packets. One run of losses raised no doubt.
name: a-policer-cuts-only-keyframes-off
seed: 1
duration: 8s
regions: {a: 1}
meetings:
  - name: main
    senders: {a: 5}
    attendees: {a: 8}
    join_over: 2s
    speaker: {every: 2s}
    media: {keyframe_ratio: 12}
    views:
      - {share: 100%, mode: follow, stage: high, tiles: 3, tile_layer: low, access: {capacity: 3200kbps, policer: 48kB, delay: 28ms, jitter: 8ms}}
