# Gateways die at either end of a lossy trunk, while newcomers and pages ask for what caches hold.
duration: 16s
regions: {east: 3, west: 3}
trunks: [{between: [east, west], delay: 60ms, loss: 1%}]
meetings:
  - name: main
    senders: {east: 4}
    attendees: {west: 9}
    join_over: 1s
    attendee_turnover: 200%
    media: {layers: [150kbps, 250kbps, 500kbps], fps: [15, 15, 15], keyframe_every: 2s}
    views: [{tiles: 2, page_every: 1s, keyframe_requests: 200ms}]
events:
  - {at: 2s, crash: busiest-transit, restart_after: 4s}
  - {at: 7s, crash: busiest-transit, restart_after: 4s}
  - {at: 12s, crash: busiest-transit, restart_after: 4s}
