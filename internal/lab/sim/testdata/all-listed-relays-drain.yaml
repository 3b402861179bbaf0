# New relays join, and the nine of the file drain within 400 ms, with every sender and gateway.
name: all-listed-relays-drain
seed: 1
duration: 14s
regions: {east: 3, west: 3, north: 3}
trunks:
  - {between: [east, west], delay: 35ms}
  - {between: [west, north], delay: 45ms}
meetings:
  - name: talk
    attendees: {east: 12, west: 12, north: 12}
    senders: {east: 2, west: 1, north: 1}
    join_over: 1s
    speaker: {every: 20s}
    views: [{share: 100%, mode: explicit, stage: low, tiles: 3, tile_layer: low}]
events:
  - {at: 1s, add: {east: 3, west: 3, north: 3}}
  - {at: 7s, within: 400ms, drain: east-1}
  - {at: 7s, within: 400ms, drain: east-2}
  - {at: 7s, within: 400ms, drain: east-3}
  - {at: 7s, within: 400ms, drain: west-1}
  - {at: 7s, within: 400ms, drain: west-2}
  - {at: 7s, within: 400ms, drain: west-3}
  - {at: 7s, within: 400ms, drain: north-1}
  - {at: 7s, within: 400ms, drain: north-2}
  - {at: 7s, within: 400ms, drain: north-3}
