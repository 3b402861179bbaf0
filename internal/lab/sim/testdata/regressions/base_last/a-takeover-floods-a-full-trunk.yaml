name: full-trunk
seed: 1
duration: 4s
regions: {east: 3, middle: 2, west: 3}
trunk_defaults: {capacity: 40Mbps, jitter: 1ms, loss: 0.5%}
trunks:
  - {between: [east, middle], delay: 20ms}
  - {between: [middle, west], delay: 25ms}
meetings:
  - name: pair
    copies: 9
    attendees: {east: 1, west: 1}
    join_over: 2s
    senders: {east: 2, west: 2}
    speaker: {every: 4s, skew: 0}
    views:
      - {share: 100%, mode: follow, stage: high, tiles: 3, tile_layer: high}
events:
  - {at: 1500ms, crash: middle-1}
