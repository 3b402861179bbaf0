# Offices behind policers fill within 2 s.
name: policed-offices-fill-at-once
duration: 6s
regions: {east: 2}
offices:
  - {name: policed, copies: 6, region: east, line: {capacity: 10Mbps, delay: 10ms, policer: 100kB}}
meetings:
  - name: m
    attendees: {policed: 12}
    join_over: 2s
    senders: {east: 6}
    audio: {}
    speaker: {every: 4s}
    views: [{mode: follow, stage: high, tiles: 4, tile_layer: low}]
