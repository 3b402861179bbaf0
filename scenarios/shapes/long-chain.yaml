# Eight regions in a row.
duration: 60s
regions: {a: 2, b: 2, c: 2, d: 2, e: 2, f: 2, g: 2, h: 2}
trunk_defaults: {loss: 1%, jitter: 1ms}
trunks:
  - {between: [a, b], delay: 25ms}
  - {between: [b, c], delay: 25ms}
  - {between: [c, d], delay: 25ms}
  - {between: [d, e], delay: 25ms}
  - {between: [e, f], delay: 25ms}
  - {between: [f, g], delay: 25ms}
  - {between: [g, h], delay: 25ms}
meetings:
  - name: main
    attendees: {a: 20, d: 20, h: 20}
    senders: {a: 4, e: 3, h: 3}
    join_over: 3s
    sender_access: {capacity: 20Mbps, delay: 5ms}
    speaker: {every: 2s}
    views:
      - {name: office, share: 70%, stage: high, tiles: 4}
      - {name: home, share: 30%, stage: high, tiles: 4, access: {capacity: 25Mbps, delay: 12ms, jitter: 2ms, loss: 0.3%}}
