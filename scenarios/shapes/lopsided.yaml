# Most attendees are in one large region, and the senders on lone relays far from it.
duration: 60s
regions: {a: 1, b: 1, c: 12}
trunk_defaults: {loss: 1%, jitter: 1ms}
trunks:
  - {between: [a, b], delay: 35ms}
  - {between: [b, c], delay: 50ms}
meetings:
  - name: main
    attendees: {a: 2, b: 2, c: 56}
    senders: {a: 8, b: 2}
    join_over: 3s
    sender_access: {capacity: 20Mbps, delay: 5ms}
    speaker: {every: 2s}
    views:
      - {name: office, share: 70%, stage: high, tiles: 4}
      - {name: home, share: 30%, stage: high, tiles: 4, access: {capacity: 25Mbps, delay: 12ms, jitter: 2ms, loss: 0.3%}}
