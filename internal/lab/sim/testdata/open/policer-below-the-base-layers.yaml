# A policer begins on a trunk, with less room than the base layers need. Its tokens last for seconds.
name: policer-below-the-base-layers
seed: 1
duration: 14s
regions: {a: 1, b: 1}
trunks:
  - {between: [a, b], delay: 50ms}
meetings:
  - name: main
    senders: {a: 6}
    attendees: {b: 2}
    speaker: {every: 100s}
    views:
      - {share: 100%, mode: follow, stage: high, tiles: 5, tile_layer: medium}
events:
  - {at: 3s, trunk: [a, b], set: {capacity: 700kbps, policer: 900kB}, for: 8s}
