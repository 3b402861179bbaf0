# Lines that are clearly worse than ordinary ones: Wi-Fi that stalls, a mobile line with outages, and a rate limit.
name: worse-lines
seed: 1
duration: 40s

regions: {east: 2, west: 2}
trunks:
  - {between: [east, west], capacity: 400Mbps, delay: 32ms, loss: 0.2%}

meetings:
  - name: town-hall
    attendees: {east: 150, west: 150}
    join_over: 6s
    senders: {east: 4, west: 4}
    speaker: {every: 2s, skew: 1.0}
    views:
      - {name: stalls, share: 40%, mode: follow, stage: high, tiles: 6, tile_layer: low, access: {capacity: 12Mbps, queue: 150ms, delay: 15ms, jitter: 8ms, stall: 250ms, stall_every: 3s}}
      - {name: outages, share: 40%, mode: follow, stage: high, tiles: 3, tile_layer: low, access: {capacity: 2Mbps, queue: 250ms, delay: 35ms, jitter: 15ms, loss: 2%, outage: 60ms}}
      - {name: limited, share: 20%, mode: explicit, stage: high, tiles: 2, tile_layer: low, access: {capacity: 1500kbps, policer: 50kB, delay: 25ms, loss: 0.5%}}
