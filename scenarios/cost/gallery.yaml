# 250 attendees watch a gallery of 25 tiles, with no stage.
name: gallery
seed: 1
duration: 10s
regions: {local: 1}
meetings:
  - name: all-hands
    attendees: {local: 250}
    join_over: 3s
    senders: {local: 25}
    audio: {}
    views:
      - {share: 100%, mode: explicit, stage: none, tiles: 25, tile_layer: low, tile_skew: 0}
