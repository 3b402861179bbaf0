# Crashes of a gateway, the speaker's home, the relay that has just acknowledged, and the fullest relay.
# Each restarts with an old disk.
duration: 37s
regions: {east: 3, west: 3, south: 3}
trunk_defaults: {capacity: 100Mbps, jitter: 1ms, loss: 1%}
trunks:
  - {between: [east, west], delay: 30ms}
  - {between: [west, south], delay: 20ms}
  - {between: [east, south], delay: 70ms}
meetings:
  - name: main
    attendees: {east: 45, west: 45, south: 30}
    senders: {east: 3, west: 2, south: 1}
    join_over: 3s
    attendee_turnover: 20%
    views:
      - {share: 60%, mode: explicit, stage: high, tiles: 3}
      - {share: 40%, mode: follow, stage: high, tiles: 3, access: {capacity: 25Mbps, delay: 12ms, jitter: 2ms, loss: 0.3%}}
events:
  - {at: 3s, within: 1s, crash: busiest-transit, restart_after: 4s, disk: old}
  - {at: 11s, within: 1s, crash: speaker-home, restart_after: 4s, disk: old}
  - {at: 19s, within: 1s, crash: last-ack, restart_after: 4s, disk: old}
  - {at: 27s, within: 1s, crash: busiest, restart_after: 4s, disk: old}
