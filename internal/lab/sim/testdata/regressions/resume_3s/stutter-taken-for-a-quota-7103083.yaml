# A relay that is stopped for about 100 ms at a time takes that for a quota, and gives up its viewers though it has CPU to spare.
name: stutter-taken-for-a-quota
seed: 7103083
regions: {ra: 3, rb: 1}
meetings:
  - name: main
    copies: 1
    senders: {ra: 2, rb: 2}
    attendees: {ra: 2, rb: 1}
    join_over: 698ms
    speaker: {every: 3.028s}
    media: {layers: [150kbps, 250kbps, 500kbps], fps: [15, 15, 15]}
    sender_access: {delay: 10ms, loss: 0%}
    views:
      - {share: 50%, mode: explicit, stage: high, tiles: 2, tile_layer: low, page_every: 3.085s, access: {delay: 2ms, loss: 1%}, keyframe_requests: 200ms}
      - {share: 50%, mode: explicit, stage: medium, tiles: 3, tile_layer: low, access: {delay: 2ms, loss: 0.3%}}
  - name: side
    copies: 1
    senders: {rb: 1}
    attendees: {ra: 1, rb: 4}
    join_over: 592ms
    speaker: {every: 2.822s}
    media: {layers: [150kbps, 250kbps, 500kbps], fps: [15, 15, 15]}
    attendee_turnover: 100%
    sender_turnover: 6.138s
    sender_access: {delay: 10ms, loss: 0%}
    views:
      - {share: 50%, mode: explicit, stage: high, tiles: 2, tile_layer: medium, access: {delay: 2ms, loss: 1%}}
      - {share: 50%, mode: follow, stage: medium, tiles: 3, tile_layer: medium}
trunks:
  - {between: [ra, rb], delay: 39ms, reorder: 5%, queue: 200ms}
events:
  - {at: 3s, throttle: busiest-transit, to: 54%, for: 5.322s}
  - {at: 8.811s, stutter: random, stop: 189ms, run: 73ms, for: 6.319s}
  - {at: 16.427s, partition: [[ra-3, rb-1], [ra-1, ra-2]], one_way: false, for: 1.88s}
duration: 21.411s
