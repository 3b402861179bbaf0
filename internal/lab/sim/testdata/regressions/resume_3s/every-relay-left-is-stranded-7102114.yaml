# A hub pauses, and each relay that is left is stranded. Clients must take the nearest of them as their last resort.
name: every-relay-left-is-stranded
seed: 7102114
regions: {ra: 1, rb: 1, rc: 1}
meetings:
  - name: small
    copies: 3
    senders: {rc: 2}
    attendees: {rc: 2}
    join_over: 1.423s
    speaker: {every: 1.885s}
    media: {layers: [150kbps, 250kbps, 500kbps], fps: [15, 15, 15]}
    sender_access: {delay: 13ms, loss: 0.5%}
    views:
      - {share: 50%, mode: explicit, stage: none, tiles: 1, tile_layer: low}
      - {share: 50%, mode: explicit, stage: high, tiles: 2, tile_layer: medium, access: {delay: 25ms, loss: 1%}}
trunks:
  - {between: [ra, rb], delay: 76ms, loss: 0.3%, burst: 2, reorder: 5%, capacity: 2700kbps}
  - {between: [ra, rc], delay: 78ms, loss: 2%, burst: 3, jitter: 4ms, capacity: 2520kbps, policer: 88kB}
events:
  - {at: 1.51s, crash: busiest, disk: kept, restart_after: 3.127s}
  - {at: 5.145s, pause: last-ack, for: 2.095s}
duration: 10.656s
