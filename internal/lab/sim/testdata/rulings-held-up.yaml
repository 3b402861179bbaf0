# A request that was held up arrives after its caller's next. It is long enough for that on any seed.
seed: 2
duration: 120s
regions: {east: 3, west: 3}
trunks: [{between: [east, west], delay: 30ms}]
meetings:
  - name: main
    senders: {east: 1}
    attendees: {east: 2}
    join_over: 1s
    media: {layers: [150kbps, 250kbps, 500kbps], fps: [15, 15, 15]}
events:
  - {at: 2s, partition: [[east], [west]], for: 27s}
