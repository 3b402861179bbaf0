# One transit relay carries nearly 400 Mbps each way on both of its trunks, for 220 meetings. It has no client of its own.
name: gateway
seed: 1
duration: 20s

regions: {east: 2, middle: 1, west: 2}
trunk_defaults: {capacity: 500Mbps, jitter: 1ms, loss: 0.5%}
trunks:
  - {between: [east, middle], delay: 20ms}
  - {between: [middle, west], delay: 25ms}

meetings:
  - name: pair
    copies: 220
    attendees: {east: 1, west: 1}
    join_over: 10s
    senders: {east: 1, west: 1}
    speaker: {every: 4s, skew: 0}
    views:
      - {share: 100%, mode: follow, stage: high, tiles: 1, tile_layer: high}
