# A small run that fits 2 cores: three regions in a ring, lossy trunks, and a crash of a gateway.
name: smoke
seed: 1
duration: 16s

regions: {east: 3, west: 2, south: 1}

trunk_defaults: {capacity: 100Mbps, jitter: 1ms, loss: 1%}
trunks:
  - {between: [east, west], delay: 30ms}
  - {between: [west, south], delay: 20ms}
  - {between: [east, south], delay: 70ms}

meetings:
  - name: smoke
    attendees: {east: 12, west: 12, south: 6}
    join_over: 2s
    senders: {east: 2, west: 1, south: 1}
    sender_access: {capacity: 20Mbps, delay: 5ms}
    speaker: {every: 2s, skew: 1.0}
    views:
      - {share: 50%, mode: explicit, stage: high, tiles: 2, tile_layer: low}
      - share: 50%
        mode: follow
        stage: high
        tiles: 2
        tile_layer: low
        access: {capacity: 25Mbps, delay: 12ms, jitter: 2ms, loss: 0.3%}

events:
  - {at: 5s, crash: busiest-transit, restart_after: 4s}
