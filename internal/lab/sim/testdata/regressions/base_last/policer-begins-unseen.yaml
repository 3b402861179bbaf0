# A policer begins on a trunk. Its tokens last for seconds, and then the ends of bursts are dropped.
name: policer-begins-unseen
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
  - {at: 3s, trunk: [a, b], set: {capacity: 2Mbps, policer: 900kB}, for: 8s}
