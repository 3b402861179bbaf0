# Every relay crashes at once, and comes back with its disk.
duration: 9s
regions: {east: 3}
meetings:
  - name: main
    senders: {east: 2}
    attendees: {east: 6}
    join_over: 1s
    media: {layers: [150kbps], fps: [15]}
events:
  - {at: 2s, crash: east-1, restart_after: 2000ms}
  - {at: 2s, crash: east-2, restart_after: 2300ms}
  - {at: 2s, crash: east-3, restart_after: 2600ms}
