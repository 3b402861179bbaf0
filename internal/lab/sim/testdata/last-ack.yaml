# A relay is cut off while its attendees change their views, and then dies with its disk.
duration: 9s
regions: {east: 3}
meetings:
  - name: main
    senders: {east: 4}
    attendees: {east: 12}
    join_over: 1s
    media: {layers: [150kbps], fps: [15]}
    views: [{tiles: 1, page_every: 200ms}]
events:
  - {at: 2s, isolate: east-1, for: 400ms}
  - {at: 2300ms, crash: east-1, restart_after: 2s, disk: empty}
