name: invented-1998
seed: 1998
regions: {ra: 1, rb: 1}
meetings:
  - name: main
    copies: 1
    senders: {ra: 1, rb: 2}
    attendees: {ra: 1, rb: 3}
    join_over: 1.335s
    speaker: {every: 2.457s}
    media: {layers: [150kbps, 250kbps, 500kbps], fps: [15, 15, 15]}
    sender_access: {delay: 17ms, loss: 0%}
    views:
      - {share: 50%, mode: explicit, stage: high, tiles: 1, tile_layer: low, access: {delay: 2ms, loss: 0%}}
      - {share: 50%, mode: follow, stage: none, tiles: 1, tile_layer: low, page_every: 5.58s}
trunks:
  - {between: [ra, rb], delay: 54ms, reorder: 5%}
events:
  - {at: 2.452s, drain: speaker-home, disk: kept, restart_after: 1.804s}
  - {at: 5.752s, crash: last-ack, disk: empty, restart_after: 4.115s}
  - {at: 6.175s, crash: busiest-transit, restart_after: 2.971s}
  - {at: 12.951s, partition: [[ra-1], [rb-1]], one_way: false, for: 78ms}
duration: 17.251s
