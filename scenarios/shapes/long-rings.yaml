# A dozen regions in two long rings that share one wide trunk. A cut of that moves 200 Mbps onto thinner trunks,
# and a transit relay on the new way then dies.
name: long-rings
seed: 1
duration: 40s

regions: {a: 2, b: 2, n1: 2, n2: 2, n3: 2, n4: 2, n5: 2, s1: 2, s2: 2, s3: 2, s4: 2, s5: 2}
trunk_defaults: {capacity: 150Mbps, jitter: 1ms, loss: 0.5%}
trunks:
  - {between: [a, b], delay: 30ms, capacity: 400Mbps}
  - {between: [a, n1], delay: 12ms}
  - {between: [n1, n2], delay: 12ms}
  - {between: [n2, n3], delay: 12ms}
  - {between: [n3, n4], delay: 12ms}
  - {between: [n4, n5], delay: 12ms}
  - {between: [n5, b], delay: 12ms}
  - {between: [a, s1], delay: 15ms}
  - {between: [s1, s2], delay: 15ms}
  - {between: [s2, s3], delay: 15ms}
  - {between: [s3, s4], delay: 15ms}
  - {between: [s4, s5], delay: 15ms}
  - {between: [s5, b], delay: 15ms}

meetings:
  - name: room
    copies: 28
    attendees: {b: 2}
    join_over: 5s
    senders: {a: 4}
    speaker: {every: 4s, skew: 0}
    views:
      - {share: 100%, mode: follow, stage: high, tiles: 3, tile_layer: high}

events:
  - {at: 6s, trunk: [a, b], set: {loss: 100%}, for: 22s}
  - {at: 18s, crash: n3-1, restart_after: 4s}
