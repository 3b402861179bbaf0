# A trunk's policer has more tokens than the survey's train used, so the trunk passes as wide. Higher layers use up the rest, and
# base packets are dropped.
name: policer-deeper-than-the-survey
seed: 7100280
regions: {ra: 3, rb: 4, rc: 1, rd: 3, re: 3}
lan: {delay: 1ms, loss: 0%}
meetings:
  - name: small
    copies: 5
    senders: {rd: 2}
    attendees: {rb: 1, rd: 1}
    join_over: 834ms
    speaker: {every: 3.668s}
    media: {layers: [150kbps, 250kbps, 500kbps], fps: [15, 15, 15]}
    views:
      - {share: 50%, mode: explicit, stage: high, tiles: 1, tile_layer: medium, access: {delay: 12ms, loss: 0.3%}}
      - {share: 50%, mode: explicit, stage: none, tiles: 2, tile_layer: low, page_every: 4.05s}
trunks:
  - {between: [ra, rb], delay: 40ms, loss: 0.3%, burst: 1, jitter: 1ms, queue: 200ms, capacity: 3600kbps}
  - {between: [ra, rc], delay: 9ms, queue: 20ms, capacity: 2700kbps}
  - {between: [ra, rd], delay: 67ms, capacity: 3000kbps, policer: 501kB}
  - {between: [ra, re], delay: 36ms, queue: 500ms, capacity: 4200kbps}
duration: 4s
