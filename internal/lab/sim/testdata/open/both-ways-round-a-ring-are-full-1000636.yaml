# Both ways round a ring bar a source. It takes the shorter, which sheds it.
name: invented-1000636
seed: 3
regions: {ra: 1, rb: 1, rc: 3, rd: 3, re: 1}
meetings:
  - name: small
    copies: 5
    senders: {rc: 2}
    attendees: {ra: 1, rc: 1}
    join_over: 1.228s
    speaker: {every: 2.481s}
    media: {layers: [150kbps, 250kbps, 500kbps], fps: [15, 15, 15]}
    sender_access: {delay: 1ms, loss: 0%}
    audio: {rate: 32kbps, voices: 3, murmur: 10%}
    views:
      - {share: 50%, mode: explicit, stage: high, tiles: 1, tile_layer: medium, access: {delay: 26ms, loss: 1%}}
      - {share: 50%, mode: explicit, stage: high, tiles: 1, tile_layer: medium}
trunks:
  - {between: [ra, rb], delay: 20ms, jitter: 5ms, queue: 200ms, capacity: 3900kbps}
  - {between: [rb, rc], delay: 20ms, loss: 2%, burst: 1, jitter: 1ms, capacity: 3150kbps}
  - {between: [rc, rd], delay: 20ms, queue: 10ms, capacity: 4500kbps}
  - {between: [rd, re], delay: 20ms, loss: 2%, burst: 2, capacity: 2250kbps}
  - {between: [ra, re], delay: 20ms, loss: 1%, burst: 3, jitter: 5ms, queue: 500ms, capacity: 2550kbps}
events:
  - {at: 1.598s, trunk: [rb, rc], set: {capacity: 750kbps}, for: 3.529s}
  - {at: 5.213s, pause: busiest-transit, for: 1.92s}
duration: 9.513s
