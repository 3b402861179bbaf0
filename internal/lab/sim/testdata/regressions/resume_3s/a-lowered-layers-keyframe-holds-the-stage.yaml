# A high layer began while the line was in doubt. Its keyframe then trickled out for seconds, ahead of the lower layer.
name: a-lowered-layers-keyframe-holds-the-stage
seed: 2
duration: 4s
regions: {a: 1}
meetings:
  - name: main
    senders: {a: 5}
    attendees: {a: 24}
    join_over: 2s
    speaker: {every: 2s}
    media: {keyframe_ratio: 12}
    views:
      - {share: 100%, mode: follow, stage: high, tiles: 3, tile_layer: low, access: {capacity: 1200kbps, policer: 19kB, delay: 20ms, jitter: 1ms}}
