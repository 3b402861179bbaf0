# People and cameras come and go, and broken clients ask for keyframes, during faults.
duration: 36s
regions: {east: 3, west: 3, south: 3}
trunk_defaults: {capacity: 100Mbps, jitter: 1ms, loss: 1%}
trunks:
  - {between: [east, west], delay: 30ms}
  - {between: [west, south], delay: 20ms}
  - {between: [east, south], delay: 70ms}
meetings:
  - name: main
    attendees: {east: 45, west: 45, south: 30}
    senders: {east: 4, west: 3, south: 2}
    join_over: 3s
    attendee_turnover: 100%
    sender_turnover: 3s
    speaker: {every: 1s}
    views:
      - {share: 90%, stage: high, tiles: 4, page_every: 3s}
      - {share: 10%, mode: follow, stage: high, tiles: 4, keyframe_requests: 100ms}
events:
  - {at: 3s, within: 1s, crash: busiest-transit, restart_after: 3s}
  - {at: 11s, within: 1s, pause: speaker-home, for: 3s}
  - {at: 19s, within: 1s, isolate: busiest, for: 3s}
  - {at: 27s, within: 1s, drain: busiest-transit, restart_after: 2s}
