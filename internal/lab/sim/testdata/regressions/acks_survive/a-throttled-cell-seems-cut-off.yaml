# A resume finds a copy, and the rest of its cell loses its links for over a second under a throttle.
name: invented-770287
seed: 770287
regions: {ra: 3, rb: 4, rc: 3, rd: 1, re: 2, rf: 3}
meetings:
  - name: main
    copies: 1
    senders: {rd: 1, re: 1, rf: 1}
    attendees: {ra: 2, rb: 2, rd: 1, re: 1, rf: 3}
    join_over: 454ms
    audio: {rate: 32kbps, voices: 3, murmur: 10%}
    speaker: {every: 2.114s}
    media: {layers: [150kbps, 250kbps, 500kbps], fps: [15, 15, 15]}
    views:
      - {share: 50%, mode: explicit, stage: high, tiles: 1, tile_layer: low}
      - {share: 50%, mode: explicit, stage: high, tiles: 1, tile_layer: medium, access: {delay: 10ms, loss: 1%}}
trunks:
  - {between: [ra, rb], delay: 47ms}
  - {between: [ra, rc], delay: 47ms, jitter: 2ms, reorder: 1%}
  - {between: [rb, rd], delay: 47ms, jitter: 5ms, reorder: 5%, duplicate: 1%}
  - {between: [rd, re], delay: 47ms, jitter: 5ms, reorder: 1%}
  - {between: [ra, rf], delay: 47ms}
  - {between: [ra, rd], delay: 47ms}
  - {between: [rd, rf], delay: 47ms, queue: 20ms}
  - {between: [rb, rc], delay: 47ms, duplicate: 1%}
  - {between: [rb, rf], delay: 47ms, loss: 2%, burst: 1, reorder: 1%, duplicate: 1%}
events:
  - {at: 3s, throttle: all, to: 55%, for: 3.909s}
  - {at: 6.036s, crash: busiest, restart_after: 1.758s}
  - {at: 10.964s, crash: busiest-transit, disk: kept, restart_after: 71ms}
  - {at: 14.264s, partition: [[ra-1, ra-2], [ra-3]], one_way: false, for: 2.449s}
duration: 19.31s
