name: invented-589
seed: 589
regions: {ra: 1, rb: 3, rc: 5, rd: 4, re: 3, rf: 1}
meetings:
  - name: main
    copies: 1
    senders: {ra: 2, rc: 1, rf: 1}
    attendees: {ra: 2, rb: 1, rc: 3, rd: 3}
    join_over: 1.127s
    speaker: {every: 1.842s}
    media: {layers: [150kbps, 250kbps, 500kbps], fps: [15, 15, 15]}
    attendee_turnover: 100%
    sender_access: {delay: 20ms, loss: 0%}
    views:
      - {share: 50%, mode: follow, stage: high, tiles: 3, tile_layer: medium, page_every: 3.572s}
      - {share: 50%, mode: explicit, stage: high, tiles: 3, tile_layer: medium, access: {delay: 2ms, loss: 0%}}
trunks:
  - {between: [ra, rb], delay: 30ms, jitter: 2ms, reorder: 5%, duplicate: 1%}
  - {between: [ra, rc], delay: 30ms, duplicate: 5%}
  - {between: [ra, rd], delay: 30ms, reorder: 5%}
  - {between: [ra, re], delay: 30ms, loss: 0.3%, burst: 1}
  - {between: [ra, rf], delay: 30ms, loss: 1%, burst: 3, queue: 20ms}
events:
  - {at: 2.355s, stutter: busiest-transit, stop: 876ms, run: 2ms, for: 4.434s}
  - {at: 8.306s, trunk: [ra, rd], set: {loss: 100%}, for: 1.101s}
  - {at: 11.606s, stutter: speaker-home, stop: 1.216s, run: 53ms, for: 5.938s}
duration: 18.917s
