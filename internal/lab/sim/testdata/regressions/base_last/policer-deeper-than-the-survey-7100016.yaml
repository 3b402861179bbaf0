# A trunk's policer has more tokens than the survey's train used, so the trunk passes as wide. Higher layers use up the rest, and
# base packets are dropped.
name: policer-deeper-than-the-survey
seed: 7100016
regions: {ra: 1, rb: 4}
lan: {delay: 2ms, loss: 0%}
meetings:
  - name: small
    copies: 4
    senders: {rb: 2}
    attendees: {ra: 2}
    join_over: 1.497s
    speaker: {every: 1.704s}
    media: {layers: [150kbps, 250kbps, 500kbps], fps: [15, 15, 15]}
    sender_turnover: 8.982s
    sender_access: {delay: 8ms, loss: 0.5%}
    views:
      - {share: 50%, mode: explicit, stage: medium, tiles: 1, tile_layer: low}
      - {share: 50%, mode: explicit, stage: high, tiles: 1, tile_layer: low, access: {delay: 30ms, loss: 0%}}
trunks:
  - {between: [ra, rb], delay: 5ms, loss: 2%, burst: 2, capacity: 2880kbps, policer: 519kB}
events:
  - {at: 2.706s, trunk: [ra, rb], set: {loss: 5%, burst: 5}, for: 2.332s}
  - {at: 6.006s, stutter: random, stop: 1.314s, run: 296ms, for: 3.656s}
duration: 10.94s
