name: invented-6734
seed: 6734
regions: {ra: 1, rb: 2, rc: 3}
lan: {delay: 0s, loss: 0.2%}
meetings:
  - name: small
    copies: 4
    senders: {rb: 2}
    attendees: {rb: 1, rc: 1}
    join_over: 880ms
    speaker: {every: 3.206s}
    media: {layers: [150kbps, 250kbps, 500kbps], fps: [15, 15, 15]}
    attendee_turnover: 100%
    views:
      - {share: 50%, mode: explicit, stage: high, tiles: 1, tile_layer: low, page_every: 2.184s}
      - {share: 50%, mode: follow, stage: none, tiles: 1, tile_layer: low}
trunks:
  - {between: [ra, rb], delay: 6ms, loss: 1%, burst: 2, queue: 200ms, capacity: 3600kbps}
  - {between: [rb, rc], delay: 76ms, loss: 1%, burst: 1, capacity: 3240kbps}
events:
  - {at: 2.204s, partition: [[rb-2, ra-1, rc-2, rb-1], [rc-1, rc-3]], one_way: false, for: 3.744s}
  - {at: 8.045s, crash: last-ack, disk: kept, restart_after: 3.752s}
  - {at: 8.172s, crash: busiest, restart_after: 3.533s}
  - {at: 14.316s, crash: ra-1, restart_after: 886ms}
  - {at: 14.316s, crash: rb-1, restart_after: 824ms}
  - {at: 14.316s, crash: rb-2, restart_after: 808ms}
  - {at: 14.316s, crash: rc-1, restart_after: 756ms}
  - {at: 14.316s, crash: rc-2, restart_after: 997ms}
  - {at: 14.316s, crash: rc-3, restart_after: 1s}
duration: 18.616s
