# 16 of global.yaml's regions, with the same load on each relay at every size. journal/earlier-measurements.md has the figures.
name: scale-400
seed: 1
duration: 20s
regions: {us-east: 25, eu-west: 25, eu-central: 25, us-central: 25, us-west: 25, ap-northeast: 25, ca-east: 25, eu-north: 25, sa-east: 25, eu-south: 25, af-south: 25, me-central: 25, ap-south: 25, ap-southeast: 25, ap-east: 25, au-east: 25}
trunk_defaults: {capacity: 400Mbps, jitter: 1ms, loss: 1%}
trunks:
  - {between: [us-west, us-central], delay: 20ms}
  - {between: [us-central, us-east], delay: 14ms}
  - {between: [us-central, ca-east], delay: 15ms}
  - {between: [us-east, ca-east], delay: 8ms}
  - {between: [us-east, sa-east], delay: 58ms, burst: 3}
  - {between: [us-west, sa-east], delay: 87ms}
  - {between: [us-east, eu-west], delay: 38ms}
  - {between: [ca-east, eu-north], delay: 52ms}
  - {between: [eu-west, eu-central], delay: 8ms}
  - {between: [eu-central, eu-north], delay: 11ms}
  - {between: [eu-central, eu-south], delay: 6ms}
  - {between: [eu-west, af-south], delay: 75ms, burst: 3}
  - {between: [af-south, me-central], delay: 55ms}
  - {between: [eu-south, me-central], delay: 50ms}
  - {between: [me-central, ap-south], delay: 15ms}
  - {between: [ap-south, ap-southeast], delay: 28ms, burst: 2}
  - {between: [ap-southeast, ap-east], delay: 18ms}
  - {between: [ap-east, ap-northeast], delay: 24ms}
  - {between: [ap-northeast, us-west], delay: 50ms}
  - {between: [ap-southeast, au-east], delay: 46ms}
  - {between: [au-east, us-west], delay: 70ms}
meetings:
  - name: all-hands
    attendees: {us-east: 200, eu-west: 200, eu-central: 200, us-central: 200, us-west: 200, ap-northeast: 200, ca-east: 200, eu-north: 200, sa-east: 200, eu-south: 200, af-south: 200, me-central: 200, ap-south: 200, ap-southeast: 200, ap-east: 200, au-east: 200}
    join_over: 6s
    senders: {us-east: 2, eu-west: 2, eu-central: 2, us-central: 2, us-west: 2, ap-northeast: 2, ca-east: 2, eu-north: 2, sa-east: 2, eu-south: 2, af-south: 2, me-central: 2, ap-south: 2, ap-southeast: 2, ap-east: 2, au-east: 2}
    speaker: {every: 2s, skew: 1.0}
    views:
      - {share: 50%, mode: explicit, stage: high, tiles: 8, tile_layer: low, tile_skew: 1.0}
      - {share: 50%, mode: follow, stage: high, tiles: 4, tile_layer: low, tile_skew: 1.0}
events:
  - {at: 12s, crash: busiest-transit, restart_after: 4s}
