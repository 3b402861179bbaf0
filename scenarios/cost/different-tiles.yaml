# The view of one-relay.yaml, but each attendee draws eight tiles from 100 senders.
name: different-tiles
seed: 1
duration: 10s
regions: {local: 1}
meetings:
  - name: all-hands
    attendees: {local: 250}
    join_over: 3s
    senders: {local: 100}
    audio: {}
    views:
      - {share: 100%, mode: explicit, stage: high, tiles: 8, tile_layer: low, tile_skew: 0}
