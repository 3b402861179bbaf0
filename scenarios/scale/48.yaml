# 2 of global.yaml's regions, with the same load on each relay at every size. journal/earlier-measurements.md has the figures.
name: scale-48
seed: 1
duration: 20s
regions: {us-east: 24, eu-west: 24}
trunk_defaults: {capacity: 400Mbps, jitter: 1ms, loss: 1%}
trunks:
  - {between: [us-east, eu-west], delay: 38ms}
meetings:
  - name: all-hands
    attendees: {us-east: 192, eu-west: 192}
    join_over: 6s
    senders: {us-east: 16, eu-west: 16}
    speaker: {every: 2s, skew: 1.0}
    views:
      - {share: 50%, mode: explicit, stage: high, tiles: 8, tile_layer: low, tile_skew: 1.0}
      - {share: 50%, mode: follow, stage: high, tiles: 4, tile_layer: low, tile_skew: 1.0}
events:
  - {at: 12s, crash: busiest-transit, restart_after: 4s}
