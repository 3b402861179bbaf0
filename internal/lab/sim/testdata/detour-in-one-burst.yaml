# Trees go round a stuttering relay all at once, over trunks that were idle.
name: detour-in-one-burst
seed: 1
duration: 10s
regions: {us-west: 1, ap-northeast: 5, ap-east: 1, ap-southeast: 1, au-east: 1, hub: 1}
trunk_defaults: {capacity: 400Mbps, jitter: 1ms, loss: 1%}
trunks:
  - {between: [ap-northeast, hub], delay: 49ms}
  - {between: [hub, us-west], delay: 1ms}
  - {between: [ap-northeast, ap-east], delay: 24ms}
  - {between: [ap-east, ap-southeast], delay: 18ms}
  - {between: [ap-southeast, au-east], delay: 46ms}
  - {between: [au-east, us-west], delay: 70ms}
meetings:
  - name: pacific
    copies: 50
    attendees: {us-west: 1, ap-northeast: 1}
    senders: {us-west: 1, ap-northeast: 1}
    join_over: 1s
    speaker: {every: 5s, skew: 0}
    views:
      - {share: 100%, mode: follow, stage: high, tiles: 1, tile_layer: low}
events:
  - {at: 4500ms, within: 1500ms, stutter: hub-1, stop: 390ms, run: 10ms, for: 3s}
