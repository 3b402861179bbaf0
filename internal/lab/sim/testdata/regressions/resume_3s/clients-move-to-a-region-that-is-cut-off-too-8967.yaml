name: invented-8967
seed: 8967
regions: {ra: 1, rb: 3, rc: 1}
meetings:
  - name: main
    copies: 1
    senders: {ra: 2}
    attendees: {ra: 2, rb: 2, rc: 1}
    join_over: 1.295s
    speaker: {every: 3.067s}
    attendee_turnover: 100%
    views:
      - {share: 50%, mode: follow, stage: none, tiles: 1, tile_layer: low, access: {delay: 30ms, loss: 0%}}
      - {share: 50%, mode: follow, stage: none, tiles: 2, tile_layer: low, access: {delay: 20ms, loss: 1%}}
trunks:
  - {between: [ra, rb], delay: 7ms, loss: 0.3%, burst: 1, queue: 10ms}
  - {between: [ra, rc], delay: 74ms, loss: 1%, burst: 1}
  - {between: [rb, rc], delay: 43ms, loss: 1%, burst: 2}
events:
  - {at: 1.395s, crash: speaker-home, disk: old, restart_after: 1.405s}
  - {at: 5.242s, partition: [[rb-3, rb-2, rc-1], [rb-1, ra-1]], one_way: false, for: 4.167s}
duration: 10.948s
