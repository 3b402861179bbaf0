# The regions at both ends of a trunk split, and every part still reaches the far ones.
duration: 8s
regions: {east: 3, west: 3}
trunks: [{between: [east, west], delay: 20ms}]
meetings:
  - name: main
    senders: {east: 6, west: 6}
    attendees: {east: 6, west: 6}
    join_over: 1s
    media: {layers: [150kbps], fps: [15]}
events:
  - {at: 2s, partition: [[east-1], [east-2, east-3]], for: 4s}
  - {at: 2s, partition: [[west-1], [west-2, west-3]], for: 4s}
