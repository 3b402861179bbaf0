# Bad last miles of each kind, lossy uplinks, and a change of relay.
duration: 24s
regions: {east: 3, west: 3}
trunks:
  - {between: [east, west], delay: 30ms, loss: 1%}
meetings:
  - name: main
    attendees: {east: 45, west: 45}
    senders: {east: 3, west: 3}
    join_over: 3s
    sender_access: {capacity: 5Mbps, delay: 15ms, loss: 2%}
    views:
      - {name: shallow, share: 25%, stage: high, tiles: 4, access: {capacity: 2Mbps, delay: 20ms, queue: 20ms}}
      - {name: deep, share: 25%, stage: high, tiles: 4, access: {capacity: 1500kbps, delay: 40ms, queue: 1s}}
      - {name: below-base, share: 25%, stage: high, tiles: 4, access: {capacity: 500kbps, delay: 30ms, queue: 100ms}}
      - {name: wireless, share: 25%, stage: high, tiles: 4, access: {capacity: 10Mbps, delay: 10ms, jitter: 15ms, loss: 2%, burst: 4, reorder: 2%}}
events:
  - {at: 10s, crash: busiest, restart_after: 4s}
