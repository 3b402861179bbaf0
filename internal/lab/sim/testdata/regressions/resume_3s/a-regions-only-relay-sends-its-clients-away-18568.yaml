name: invented-18568
seed: 18568
regions: {ra: 1, rb: 5, rc: 3, rd: 1}
meetings:
  - name: small
    copies: 4
    senders: {rb: 1, rd: 1}
    attendees: {rb: 1, rc: 1}
    join_over: 964ms
    speaker: {every: 3.533s}
    media: {layers: [150kbps, 250kbps, 500kbps], fps: [15, 15, 15]}
    views:
      - {share: 50%, mode: explicit, stage: none, tiles: 2, tile_layer: low}
      - {share: 50%, mode: follow, stage: high, tiles: 1, tile_layer: low}
trunks:
  - {between: [ra, rb], delay: 21ms, jitter: 2ms, capacity: 2640kbps}
  - {between: [rb, rc], delay: 9ms, capacity: 1920kbps}
  - {between: [rc, rd], delay: 75ms, capacity: 2400kbps}
  - {between: [ra, rd], delay: 18ms, loss: 1%, burst: 1, jitter: 2ms, duplicate: 1%, capacity: 2640kbps}
events:
  - {at: 2.253s, partition: [[ra, rb], [rc, rd]], one_way: true, for: 2.935s}
  - {at: 6.604s, trunk: [ra, rd], set: {loss: 100%}, for: 950ms}
  - {at: 8.294s, trunk: [ra, rd], set: {loss: 100%}, for: 394ms}
duration: 13.095s
