# 80 viewers in an office with no relay share a thin line with a download.
name: shared-line-beside-a-download
seed: 1
duration: 30s
regions: {east: 3}
offices:
  - {name: branch, region: east, line: {capacity: 40Mbps, delay: 10ms, queue: 50ms, download: true}}
meetings:
  - name: all-hands
    attendees: {branch: 80}
    senders: {east: 9}
    join_over: 5s
    audio: {}
