name: invented-7887
seed: 7887
regions: {ra: 3, rb: 2}
lan: {delay: 1ms, loss: 0.2%}
meetings:
  - name: small
    copies: 4
    senders: {ra: 1, rb: 1}
    attendees: {ra: 1, rb: 1}
    join_over: 726ms
    speaker: {every: 3.958s}
    media: {layers: [150kbps, 250kbps, 500kbps], fps: [15, 15, 15]}
    attendee_turnover: 100%
    views:
      - {share: 50%, mode: follow, stage: none, tiles: 3, tile_layer: low}
      - {share: 50%, mode: explicit, stage: high, tiles: 2, tile_layer: low, access: {delay: 7ms, loss: 1%}}
trunks:
  - {between: [ra, rb], delay: 11ms, jitter: 1ms, reorder: 5%, queue: 20ms, capacity: 1920kbps}
events:
  - {at: 2.625s, drain: busiest-transit, disk: kept, restart_after: 251ms}
  - {at: 5.925s, isolate: last-ack, for: 4.654s}
  - {at: 11.155s, pause: speaker-home, for: 283ms}
duration: 15.455s
