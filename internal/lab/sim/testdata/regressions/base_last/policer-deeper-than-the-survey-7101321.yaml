# A trunk's policer has more tokens than the survey's train used, so the trunk passes as wide. Higher layers use up the rest, and
# base packets are dropped.
name: policer-deeper-than-the-survey
seed: 7101321
regions: {ra: 1, rb: 2, rc: 2, rd: 3}
meetings:
  - name: small
    copies: 5
    senders: {rc: 1, rd: 1}
    attendees: {ra: 2}
    join_over: 1.498s
    speaker: {every: 1.983s}
    media: {layers: [150kbps, 250kbps, 500kbps], fps: [15, 15, 15]}
    sender_turnover: 6.93s
    sender_access: {delay: 13ms, loss: 0%}
    views:
      - {share: 50%, mode: explicit, stage: high, tiles: 1, tile_layer: medium, page_every: 2.307s}
      - {share: 50%, mode: explicit, stage: medium, tiles: 3, tile_layer: low}
trunks:
  - {between: [ra, rb], delay: 20ms, reorder: 5%, capacity: 4200kbps, policer: 161kB}
  - {between: [rb, rc], delay: 43ms, jitter: 1ms, capacity: 3150kbps, policer: 370kB}
  - {between: [rc, rd], delay: 22ms, loss: 1%, burst: 2, jitter: 2ms, duplicate: 1%, capacity: 2400kbps}
  - {between: [ra, rd], delay: 45ms, loss: 0.3%, burst: 1, capacity: 2550kbps}
duration: 4s
