# A large meeting and two small ones share a trunk that holds all base layers and one high layer each.
# Each named view should have its speaker at the layer asked for, without flapping.
duration: 32s
regions: {east: 3, west: 3}
trunks:
  - {between: [east, west], capacity: 9Mbps, delay: 30ms, loss: 1%}
meetings:
  - name: large
    attendees: {west: 40}
    senders: {east: 5}
    join_over: 3s
    speaker: {every: 10s}
    views:
      - {name: large, share: 100%, stage: high, tiles: 4, tile_layer: high}
  - name: small-a
    attendees: {west: 10}
    senders: {east: 2}
    join_over: 3s
    speaker: {every: 10s}
    views:
      - {name: small-a, share: 100%, stage: high, tiles: 1}
  - name: small-b
    attendees: {west: 10}
    senders: {east: 2}
    join_over: 3s
    speaker: {every: 10s}
    views:
      - {name: small-b, share: 100%, stage: high, tiles: 1}
