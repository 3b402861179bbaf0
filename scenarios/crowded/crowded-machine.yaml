# Twelve relays share cores that are too few, with no quota. With room they use 2 to 2.6 cores, and more while people join.
# They must break no promise, and refuse the joins that do not fit. Only the relays may be short, or the run is void, so use the script:
#
#   scenarios/crowded/run trunkline 2 1      # two cores for the relays, seed 1
name: crowded-machine
duration: 50s
regions: {a: 3, b: 3, c: 3, d: 3}
trunk_defaults: {capacity: 400Mbps, jitter: 1ms, loss: 1%}
trunks:
  - {between: [a, b], delay: 32ms}
  - {between: [b, c], delay: 38ms}
  - {between: [c, d], delay: 60ms, burst: 3}
  - {between: [d, a], delay: 50ms}
meetings:
  - name: all-hands
    attendees: {a: 800, b: 600, c: 500, d: 400}
    join_over: 12s
    attendee_turnover: 2%
    senders: {a: 10, b: 8, c: 6, d: 6}
    sender_access: {capacity: 20Mbps, delay: 5ms}
    speaker: {every: 2s, skew: 1.0}
    views:
      - {share: 70%, mode: explicit, stage: high, tiles: 8, tile_layer: low, tile_skew: 1.0}
      - {share: 27%, mode: explicit, stage: high, tiles: 8, tile_layer: low, tile_skew: 1.0, access: {capacity: 25Mbps, delay: 12ms, jitter: 2ms, loss: 0.3%}}
      - {share: 3%, mode: explicit, stage: high, tiles: 3, tile_layer: low, access: {capacity: 1400kbps, delay: 30ms, jitter: 5ms, loss: 1%, queue: 150ms}}
events:
  - {at: 20s, within: 2s, crash: busiest-transit, restart_after: 10s}

