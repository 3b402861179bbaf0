# A few of the all-hands' relays, as full as there, for renew. It outlasts the minute that is profiled.
name: pgo
seed: 1
duration: 62s
regions: {west: 2, east: 1}
trunk_defaults: {capacity: 400Mbps, jitter: 1ms, loss: 1%}
trunks:
  - {between: [west, east], delay: 32ms}
meetings:
  - name: all-hands
    attendees: {west: 440, east: 220}
    join_over: 6s
    attendee_turnover: 2%
    senders: {west: 12, east: 8}
    sender_access: {capacity: 20Mbps, delay: 5ms}
    speaker: {every: 2s, skew: 1.0}
    views:
      # office
      - {share: 65%, mode: explicit, stage: high, tiles: 8, tile_layer: low, tile_skew: 1.0}
      # meeting-room screens
      - {share: 5%, mode: explicit, stage: high, tiles: 4, tile_layer: medium, tile_skew: 0, page_every: 30s}
      # home
      - share: 27%
        mode: explicit
        stage: high
        tiles: 8
        tile_layer: low
        tile_skew: 1.0
        access: {capacity: 25Mbps, delay: 12ms, jitter: 2ms, loss: 0.3%}
      # phones, which cannot carry what they ask for
      - share: 3%
        mode: explicit
        stage: high
        tiles: 3
        tile_layer: low
        tile_skew: 1.0
        access: {capacity: 1400kbps, delay: 30ms, jitter: 5ms, loss: 1%, queue: 150ms}
