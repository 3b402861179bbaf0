# Ten small meetings over three regions: the speaker's high layer is most of what crosses a trunk.
name: small-meetings
seed: 1
duration: 30s
regions: {west: 2, east: 2, europe: 2}
trunk_defaults: {capacity: 400Mbps, jitter: 1ms, loss: 1%}
trunks:
  - {between: [west, east], delay: 32ms}
  - {between: [east, europe], delay: 38ms}
meetings:
  - name: team
    copies: 10
    attendees: {west: 1, east: 1, europe: 1}
    join_over: 2s
    senders: {west: 2, east: 1, europe: 1}
    sender_access: {capacity: 20Mbps, delay: 5ms}
    speaker: {every: 2s, skew: 1.0}
    views:
      - {share: 100%, mode: explicit, stage: high, tiles: 3, tile_layer: low}
