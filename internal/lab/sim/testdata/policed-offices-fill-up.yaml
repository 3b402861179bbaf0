# Viewers often come to one of these lines before the first has measured its policer.
name: policed-offices-fill-up
seed: 1
duration: 1s
regions: {east: 3, west: 2}
trunks:
  - {between: [east, west], capacity: 400Mbps, delay: 30ms}
offices:
  - {name: agency, copies: 8, region: west, line: {capacity: 20Mbps, delay: 18ms, jitter: 2ms, policer: 150kB}}
meetings:
  - name: all-hands
    attendees: {agency: 8}
    join_over: 5s
    senders: {east: 4, west: 3}
    audio: {}
    speaker: {every: 4s}
    views:
      - {share: 100%, mode: follow, stage: high, tiles: 3, tile_layer: low}
