name: invented-7383
seed: 7383
regions: {ra: 1, rb: 3, rc: 3}
meetings:
  - name: main
    copies: 1
    senders: {ra: 1, rb: 3}
    attendees: {ra: 3, rb: 1}
    join_over: 622ms
    speaker: {every: 2.06s}
    media: {layers: [150kbps, 250kbps, 500kbps], fps: [15, 15, 15]}
    sender_access: {delay: 9ms, loss: 0.5%}
    views:
      - {share: 50%, mode: explicit, stage: none, tiles: 3, tile_layer: low, page_every: 5.611s}
      - {share: 50%, mode: follow, stage: high, tiles: 3, tile_layer: low, access: {delay: 8ms, loss: 0.3%}}
  - name: side
    copies: 1
    senders: {rb: 1, rc: 1}
    attendees: {ra: 1, rb: 3, rc: 4}
    join_over: 1.333s
    speaker: {every: 2.748s}
    media: {layers: [150kbps, 250kbps, 500kbps], fps: [15, 15, 15]}
    attendee_turnover: 100%
    views:
      - {share: 50%, mode: explicit, stage: high, tiles: 2, tile_layer: low, page_every: 2.113s}
      - {share: 50%, mode: explicit, stage: medium, tiles: 3, tile_layer: low}
trunks:
  - {between: [ra, rb], delay: 10ms, jitter: 2ms}
  - {between: [rb, rc], delay: 75ms, jitter: 3ms, reorder: 5%, queue: 500ms}
events:
  - {at: 2.662s, partition: [[rb-2, rb-1], [ra-1, rb-3]], one_way: false, for: 1.555s}
  - {at: 5.962s, crash: busiest, disk: empty, restart_after: 2.162s}
duration: 11.545s
