name: invented-8216
seed: 8216
regions: {ra: 1, rb: 4, rc: 1}
meetings:
  - name: main
    copies: 1
    senders: {rb: 2}
    attendees: {ra: 2, rb: 1, rc: 1}
    join_over: 1.324s
    speaker: {every: 1.822s}
    media: {layers: [150kbps, 250kbps, 500kbps], fps: [15, 15, 15]}
    attendee_turnover: 100%
    sender_turnover: 4.505s
    sender_access: {delay: 12ms, loss: 0%}
    views:
      - {share: 50%, mode: explicit, stage: high, tiles: 3, tile_layer: medium}
      - {share: 50%, mode: follow, stage: high, tiles: 3, tile_layer: medium}
trunks:
  - {between: [ra, rb], delay: 76ms}
  - {between: [ra, rc], delay: 64ms, loss: 1%, burst: 1}
events:
  - {at: 1.951s, crash: busiest-transit, disk: kept, restart_after: 3.412s}
  - {at: 8.808s, partition: [[rb-4], [rb-3, rb-1, rb-2]], one_way: false, for: 943ms}
  - {at: 12.108s, crash: rb-1, restart_after: 4.272s}
  - {at: 12.108s, crash: rb-2, restart_after: 4.267s}
  - {at: 12.108s, crash: rb-3, restart_after: 4.382s}
  - {at: 12.108s, crash: rb-4, restart_after: 4.442s}
duration: 19.854s
