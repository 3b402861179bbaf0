# Each of a meeting's three recorders is paused, cut off and out of disk in turn, and then loses its disk.
name: recorders
duration: 100s

regions: {east: 4, west: 3}
trunks:
  - {between: [east, west], delay: 40ms, jitter: 1ms, loss: 1%, capacity: 100Mbps}

meetings:
  - name: all-hands
    attendees: {east: 40, west: 20}
    join_over: 3s
    senders: {east: 3, west: 3}
    speaker: {every: 2s}
    audio: {murmur: 5%}
    record: true

events:
  - {at: 2s, within: 2s, pause: recorder, for: 5s}
  - {at: 10s, within: 2s, pause: recorder, for: 5s}
  - {at: 18s, within: 2s, pause: recorder, for: 5s}
  - {at: 26s, within: 2s, isolate: recorder, for: 5s}
  - {at: 34s, within: 2s, isolate: recorder, for: 5s}
  - {at: 42s, within: 2s, isolate: recorder, for: 5s}
  - {at: 50s, within: 2s, fill: recorder, for: 5s}
  - {at: 58s, within: 2s, fill: recorder, for: 5s}
  - {at: 66s, within: 2s, fill: recorder, for: 5s}
  - {at: 74s, within: 2s, crash: recorder, restart_after: 4s, disk: empty}
  - {at: 83s, within: 2s, crash: recorder, restart_after: 4s, disk: empty}
  - {at: 92s, within: 2s, crash: recorder, restart_after: 4s, disk: empty}
