# 8 of global.yaml's regions, with the same load on each relay at every size. journal/earlier-measurements.md has the figures.
name: scale-200
seed: 1
duration: 20s
regions: {us-east: 25, eu-west: 25, eu-central: 25, us-central: 25, us-west: 25, ap-northeast: 25, ca-east: 25, eu-north: 25}
trunk_defaults: {capacity: 400Mbps, jitter: 1ms, loss: 1%}
trunks:
  - {between: [us-west, us-central], delay: 20ms}
  - {between: [us-central, us-east], delay: 14ms}
  - {between: [us-central, ca-east], delay: 15ms}
  - {between: [us-east, ca-east], delay: 8ms}
  - {between: [us-east, eu-west], delay: 38ms}
  - {between: [ca-east, eu-north], delay: 52ms}
  - {between: [eu-west, eu-central], delay: 8ms}
  - {between: [eu-central, eu-north], delay: 11ms}
  - {between: [ap-northeast, us-west], delay: 50ms}
meetings:
  - name: all-hands
    attendees: {us-east: 200, eu-west: 200, eu-central: 200, us-central: 200, us-west: 200, ap-northeast: 200, ca-east: 200, eu-north: 200}
    join_over: 6s
    senders: {us-east: 4, eu-west: 4, eu-central: 4, us-central: 4, us-west: 4, ap-northeast: 4, ca-east: 4, eu-north: 4}
    speaker: {every: 2s, skew: 1.0}
    views:
      - {share: 50%, mode: explicit, stage: high, tiles: 8, tile_layer: low, tile_skew: 1.0}
      - {share: 50%, mode: follow, stage: high, tiles: 4, tile_layer: low, tile_skew: 1.0}
events:
  - {at: 12s, crash: busiest-transit, restart_after: 4s}
