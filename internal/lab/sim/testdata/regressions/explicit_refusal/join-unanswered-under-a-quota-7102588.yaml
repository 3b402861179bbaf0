# A relay under a quota answers ICE checks but not the join. The client's limit on a reply applies only while the relay is silent, so it waits
# on.
name: join-unanswered-under-a-quota
seed: 7102588
regions: {ra: 5, rb: 3, rc: 1}
meetings:
  - name: main
    copies: 1
    senders: {rb: 1, rc: 1}
    attendees: {ra: 4, rb: 3, rc: 1}
    join_over: 457ms
    speaker: {every: 3.758s}
    media: {layers: [150kbps, 250kbps, 500kbps], fps: [15, 15, 15]}
    views:
      - {share: 50%, mode: explicit, stage: high, tiles: 3, tile_layer: low}
      - {share: 50%, mode: follow, stage: none, tiles: 3, tile_layer: low}
  - name: side
    copies: 1
    senders: {rc: 2}
    attendees: {ra: 3, rb: 3, rc: 2}
    join_over: 775ms
    speaker: {every: 1.64s}
    media: {layers: [150kbps, 250kbps, 500kbps], fps: [15, 15, 15]}
    views:
      - {share: 50%, mode: explicit, stage: none, tiles: 3, tile_layer: low, access: {delay: 17ms, loss: 0.3%}}
      - {share: 50%, mode: explicit, stage: medium, tiles: 1, tile_layer: medium}
trunks:
  - {between: [ra, rb], delay: 45ms, reorder: 1%}
  - {between: [ra, rc], delay: 8ms, loss: 1%, burst: 1, jitter: 5ms, queue: 200ms}
  - {between: [rb, rc], delay: 13ms, queue: 20ms}
events:
  - {at: 3s, throttle: all, to: 53%, for: 6.891s}
  - {at: 10.569s, partition: [[ra-4, rb-3], [rb-1, ra-3, ra-5, rb-2, ra-1]], one_way: true, for: 138ms}
  - {at: 13.869s, pause: last-ack, for: 4.868s}
duration: 22.211s
