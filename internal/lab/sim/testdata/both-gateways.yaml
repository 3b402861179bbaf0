# Both gateways die at once, so neither new one knows what has crossed.
duration: 20s
regions: {east: 4, west: 4}
trunks: [{between: [east, west], delay: 20ms}]
meetings:
  - name: main
    senders: {east: 8}
    attendees: {east: 4, west: 8}
    join_over: 1s
    media: {layers: [150kbps], fps: [15]}
    views: [{tiles: 1, tile_skew: 0, page_every: 500ms}]
events:
  - {at: 3s, crash: busiest-transit, restart_after: 2s}
  - {at: 3s, crash: busiest-transit, restart_after: 2s}
  - {at: 7s, crash: busiest-transit, restart_after: 2s}
  - {at: 7s, crash: busiest-transit, restart_after: 2s}
  - {at: 11s, crash: busiest-transit, restart_after: 2s}
  - {at: 11s, crash: busiest-transit, restart_after: 2s}
  - {at: 15s, crash: busiest-transit, restart_after: 2s}
  - {at: 15s, crash: busiest-transit, restart_after: 2s}
