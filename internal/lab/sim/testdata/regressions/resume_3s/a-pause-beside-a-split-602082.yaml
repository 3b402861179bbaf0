name: a-pause-beside-a-split
seed: 602082
regions: {ra: 1, rb: 3, rc: 1, rd: 3}
meetings:
  - name: main
    copies: 1
    senders: {rb: 1, rd: 2}
    attendees: {ra: 4, rb: 3, rc: 2, rd: 2}
    join_over: 599ms
    speaker: {every: 3.738s}
    media: {layers: [150kbps, 250kbps, 500kbps], fps: [15, 15, 15]}
    attendee_turnover: 100%
    audio: {rate: 32kbps, voices: 3, murmur: 10%}
    views:
      - {share: 50%, mode: follow, stage: none, tiles: 1, tile_layer: medium}
      - {share: 50%, mode: explicit, stage: high, tiles: 1, tile_layer: low}
trunks:
  - {between: [ra, rb], delay: 50ms, loss: 1%, burst: 3, jitter: 3ms}
  - {between: [ra, rc], delay: 68ms, loss: 1%, burst: 1, queue: 10ms}
  - {between: [ra, rd], delay: 15ms, loss: 0.3%, burst: 3, jitter: 2ms, queue: 20ms}
events:
  - {at: 2.421s, trunk: [ra, rd], set: {reorder: 20%, duplicate: 20%}, for: 1.428s}
  - {at: 5.721s, pause: busiest-transit, for: 3.263s}
  - {at: 5.721s, partition: [[rd-2, rd-3], [rd-1]], one_way: false, for: 2.4s}
duration: 10.378s
