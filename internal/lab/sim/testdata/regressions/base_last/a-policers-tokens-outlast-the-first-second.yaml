# The bucket ran out seconds after the join, beside higher layers.
name: a-policers-tokens-outlast-the-first-second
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
      - {share: 100%, mode: follow, stage: high, tiles: 4, tile_layer: low, access: {capacity: 1900kbps, policer: 380kB, delay: 20ms}}
