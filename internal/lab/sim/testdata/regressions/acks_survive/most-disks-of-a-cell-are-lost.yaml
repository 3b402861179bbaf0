name: most-disks-of-a-cell-are-lost
seed: 1
duration: 40s
regions: {east: 3, west: 3}
trunks: [{between: [east, west], delay: 20ms}]
meetings:
  - name: m
    attendees: {east: 60, west: 30}
    join_over: 2s
    attendee_turnover: 30%
    senders: {east: 3, west: 2}
    media: {layers: [150kbps, 500kbps, 1500kbps]}
    speaker: {every: 2s}
    views: [{share: 100%, mode: explicit, stage: medium, tiles: 3, tile_layer: low}]
events:
  - {at: 4s, crash: east-1, restart_after: 4s, disk: empty}
  - {at: 6s, crash: east-2, restart_after: 3s, disk: old}
  - {at: 16s, crash: east-3, restart_after: 3s, disk: empty}
  - {at: 25s, crash: west-1, restart_after: 2s, disk: old}
  - {at: 25s, crash: west-2, restart_after: 2s, disk: old}
  - {at: 25s, crash: west-3, restart_after: 2s, disk: old}
  - {at: 34s, crash: west-1, restart_after: 2s}
