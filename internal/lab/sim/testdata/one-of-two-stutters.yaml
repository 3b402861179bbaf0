name: one-of-two-stutters
seed: 1
duration: 12s
regions: {east: 2, west: 3, south: 2}
trunks:
  - {between: [east, west], delay: 30ms}
  - {between: [west, south], delay: 25ms}
  - {between: [east, south], delay: 55ms}
meetings:
  - name: main
    senders: {south: 2, east: 1}
    attendees: {east: 2, west: 2, south: 2}
    join_over: 500ms
    media: {layers: [150kbps, 250kbps, 500kbps], fps: [15, 15, 15]}
    views:
      - {share: 100%, mode: follow, stage: high, tiles: 2, tile_layer: low}
events:
  - {at: 2s, stutter: south-1, stop: 700ms, run: 60ms, for: 8s}
