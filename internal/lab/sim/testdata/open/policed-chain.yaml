# A ring of policed trunks is nearly full, and a speaker's relay is throttled.
name: policed-chain
seed: 7102855
regions: {ra: 2, rb: 1, rc: 2, rd: 4, re: 4}
meetings:
  - name: small
    copies: 5
    senders: {ra: 1, rb: 1}
    attendees: {rc: 1, rd: 1}
    join_over: 991ms
    speaker: {every: 2.262s}
    media: {layers: [150kbps, 250kbps, 500kbps], fps: [15, 15, 15]}
    sender_access: {delay: 9ms, loss: 0.5%}
    views:
      - {share: 50%, mode: follow, stage: none, tiles: 1, tile_layer: medium}
      - {share: 50%, mode: explicit, stage: high, tiles: 3, tile_layer: low}
trunks:
  - {between: [ra, rb], delay: 66ms, loss: 1%, burst: 3, jitter: 1ms, capacity: 2850kbps}
  - {between: [rb, rc], delay: 28ms, loss: 1%, burst: 3, duplicate: 5%, capacity: 2250kbps, policer: 358kB}
  - {between: [rc, rd], delay: 70ms, loss: 1%, burst: 1, jitter: 2ms, capacity: 2550kbps, policer: 467kB}
  - {between: [rd, re], delay: 8ms, loss: 2%, burst: 1, queue: 200ms, capacity: 3450kbps, policer: 639kB}
  - {between: [ra, re], delay: 28ms, reorder: 1%, queue: 20ms, capacity: 2850kbps, policer: 55kB}
events:
  - {at: 3s, throttle: speaker-home, to: 73%, for: 2.347s}
  - {at: 7.438s, throttle: speaker-home, to: 35%, for: 3.407s}
duration: 14.809s
