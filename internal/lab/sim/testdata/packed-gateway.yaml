# The gateway is busy, so it wakes only every 12 ms, and its trunk is policed.
name: packed-gateway
seed: 1
duration: 12s
regions: {east: 1, west: 1}
trunks:
  - {between: [east, west], delay: 20ms, capacity: 8Mbps, policer: 80kB}
meetings:
  - name: across
    copies: 4
    senders: {east: 8}
    attendees: {west: 1}
    join_over: 1s
    speaker: {every: 4s}
    media: {layers: [150kbps], fps: [15]}
    views:
      - {share: 100%, mode: follow, stage: low, tiles: 7, tile_layer: low}
  - name: local
    senders: {east: 1}
    attendees: {east: 100}
    join_over: 1s
    media: {layers: [150kbps], fps: [15]}
    views:
      - {share: 100%, mode: follow, stage: low, tiles: 0}
