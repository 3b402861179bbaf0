# A new link sends higher layers and replays, unpaced, while its own survey empties the policer's bucket.
name: higher-layers-beside-the-survey
seed: 7102700
regions: {ra: 3, rb: 4, rc: 4}
meetings:
  - name: small
    copies: 4
    senders: {ra: 1, rc: 1}
    attendees: {rb: 2}
    join_over: 1.306s
    speaker: {every: 3.009s}
    media: {layers: [150kbps, 250kbps, 500kbps], fps: [15, 15, 15]}
    views:
      - {share: 50%, mode: follow, stage: medium, tiles: 2, tile_layer: low, page_every: 4.854s, access: {delay: 6ms, loss: 1%}}
      - {share: 50%, mode: explicit, stage: high, tiles: 3, tile_layer: low}
trunks:
  - {between: [ra, rb], delay: 5ms, capacity: 2280kbps, policer: 18kB}
  - {between: [ra, rc], delay: 53ms, loss: 1%, burst: 1, capacity: 2880kbps, policer: 53kB}
events:
  - {at: 1.853s, crash: ra-1, restart_after: 1.694s}
  - {at: 1.853s, crash: ra-2, restart_after: 1.627s}
  - {at: 1.853s, crash: ra-3, restart_after: 1.717s}
  - {at: 1.853s, crash: rb-1, restart_after: 1.764s}
  - {at: 1.853s, crash: rb-2, restart_after: 1.815s}
  - {at: 1.853s, crash: rb-3, restart_after: 1.629s}
  - {at: 1.853s, crash: rb-4, restart_after: 1.799s}
  - {at: 1.853s, crash: rc-1, restart_after: 1.77s}
  - {at: 1.853s, crash: rc-2, restart_after: 1.688s}
  - {at: 1.853s, crash: rc-3, restart_after: 1.834s}
  - {at: 1.853s, crash: rc-4, restart_after: 1.611s}
  - {at: 5.617s, crash: busiest-transit, disk: empty, restart_after: 306ms}
  - {at: 5.99s, crash: busiest-transit, restart_after: 4.84s}
  - {at: 13.33s, partition: [[rc-4], [ra-2, ra-1]], one_way: true, for: 317ms}
duration: 17.63s
