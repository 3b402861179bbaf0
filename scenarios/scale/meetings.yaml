# 5,000 small meetings at once. Their pictures are tiny, so that one machine holds all their clients.
name: meetings
seed: 1
duration: 30s

regions: {east: 8, west: 8}
trunks:
  - {between: [east, west], delay: 30ms, capacity: 1Gbps}

meetings:
  - &small
    name: east
    copies: 2250
    attendees: {east: 1}
    senders: {east: 1}
    join_over: 100s
    media: {layers: [12kbps], fps: [6]}
    speaker: {every: never}
    views:
      - {share: 100%, mode: follow, stage: low, tiles: 0}
  - {<<: *small, name: west, attendees: {west: 1}, senders: {west: 1}}
  - {<<: *small, name: across, copies: 500, attendees: {west: 1}}

events:
  - {at: 10s, crash: east-1, restart_after: 5s}
