# 4 of global.yaml's regions, with the same load on each relay at every size. journal/earlier-measurements.md has the figures.
name: scale-100
seed: 1
duration: 20s
regions: {us-east: 25, eu-west: 25, eu-central: 25, us-central: 25}
trunk_defaults: {capacity: 400Mbps, jitter: 1ms, loss: 1%}
trunks:
  - {between: [us-central, us-east], delay: 14ms}
  - {between: [us-east, eu-west], delay: 38ms}
  - {between: [eu-west, eu-central], delay: 8ms}
meetings:
  - name: all-hands
    attendees: {us-east: 200, eu-west: 200, eu-central: 200, us-central: 200}
    join_over: 6s
    senders: {us-east: 8, eu-west: 8, eu-central: 8, us-central: 8}
    speaker: {every: 2s, skew: 1.0}
    views:
      - {share: 50%, mode: explicit, stage: high, tiles: 8, tile_layer: low, tile_skew: 1.0}
      - {share: 50%, mode: follow, stage: high, tiles: 4, tile_layer: low, tile_skew: 1.0}
events:
  - {at: 12s, crash: busiest-transit, restart_after: 4s}
