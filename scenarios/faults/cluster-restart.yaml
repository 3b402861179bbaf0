# Every relay crashes at once, and they come back within a second of each other.
duration: 18s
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
  - {at: 4s, crash: east-1, restart_after: 2000ms}
  - {at: 4s, crash: east-2, restart_after: 2300ms}
  - {at: 4s, crash: east-3, restart_after: 2600ms}
  - {at: 4s, crash: west-1, restart_after: 2100ms}
  - {at: 4s, crash: west-2, restart_after: 2400ms}
  - {at: 4s, crash: west-3, restart_after: 2700ms}
  - {at: 4s, crash: south-1, restart_after: 2200ms}
  - {at: 4s, crash: south-2, restart_after: 2500ms}
  - {at: 4s, crash: south-3, restart_after: 2800ms}
