# Three regions in a row. Each other file here changes one thing in it.
duration: 60s
regions: {a: 2, b: 2, c: 2}
trunk_defaults: {loss: 1%, jitter: 1ms}
trunks:
  - {between: [a, b], delay: 35ms}
  - {between: [b, c], delay: 50ms}
meetings:
  - name: main
    attendees: {a: 20, b: 20, c: 20}
    senders: {a: 4, b: 3, c: 3}
    join_over: 3s
    sender_access: {capacity: 20Mbps, delay: 5ms}
    speaker: {every: 2s}
    views:
      - {name: office, share: 70%, stage: high, tiles: 4}
      - {name: home, share: 30%, stage: high, tiles: 4, access: {capacity: 25Mbps, delay: 12ms, jitter: 2ms, loss: 0.3%}}
