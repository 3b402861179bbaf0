# The view of one-relay.yaml for 5,000 attendees of one process.
# Run it with --relay-threads 8.
name: big-relay
seed: 1
duration: 10s
regions: {local: 1}
meetings:
  - name: all-hands
    attendees: {local: 5000}
    join_over: 12s
    senders: {local: 9}
    audio: {}
    speaker: {every: 2s, skew: 1.0}
    views:
      - {share: 100%, mode: explicit, stage: high, tiles: 8, tile_layer: low, tile_skew: 0}
