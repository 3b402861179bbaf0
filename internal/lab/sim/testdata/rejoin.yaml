# A relay comes back when all have long recovered from its crash. Its region has a little delay, and views keep changing.
duration: 14s
regions: {east: 3, west: 2}
lan: {delay: 2ms}
trunks: [{between: [east, west], delay: 30ms}]
meetings:
  - name: main
    senders: {east: 3}
    attendees: {east: 3, west: 4}
    join_over: 1s
    media: {layers: [150kbps, 250kbps, 500kbps], fps: [15, 15, 15]}
events:
  - {at: 2s, crash: east-1, restart_after: 5s}
