# A new link sends higher layers and replays, unpaced, while its own survey empties the policer's bucket.
name: higher-layers-beside-the-survey
seed: 7100214
regions: {ra: 5, rb: 3, rc: 3}
meetings:
  - name: small
    copies: 3
    senders: {ra: 1, rb: 1}
    attendees: {ra: 1, rb: 1}
    join_over: 1.41s
    speaker: {every: 3.266s}
    media: {layers: [150kbps, 250kbps, 500kbps], fps: [15, 15, 15]}
    views:
      - {share: 50%, mode: follow, stage: high, tiles: 3, tile_layer: low, page_every: 5.786s}
      - {share: 50%, mode: explicit, stage: high, tiles: 3, tile_layer: medium, access: {delay: 21ms, loss: 0%}}
trunks:
  - {between: [ra, rb], delay: 31ms, duplicate: 5%, queue: 20ms, capacity: 1710kbps, policer: 228kB}
  - {between: [rb, rc], delay: 31ms, jitter: 1ms, reorder: 1%, capacity: 2160kbps, policer: 69kB}
  - {between: [ra, rc], delay: 31ms, loss: 1%, burst: 3, queue: 20ms, capacity: 2340kbps, policer: 27kB}
events:
  - {at: 1.52s, crash: ra-1, restart_after: 2.715s}
  - {at: 1.52s, crash: ra-2, restart_after: 2.805s}
  - {at: 1.52s, crash: ra-3, restart_after: 2.861s}
  - {at: 1.52s, crash: ra-4, restart_after: 2.924s}
  - {at: 1.52s, crash: ra-5, restart_after: 2.68s}
  - {at: 1.52s, crash: rb-1, restart_after: 2.686s}
  - {at: 1.52s, crash: rb-2, restart_after: 2.654s}
  - {at: 1.52s, crash: rb-3, restart_after: 2.932s}
  - {at: 1.52s, crash: rc-1, restart_after: 2.845s}
  - {at: 1.52s, crash: rc-2, restart_after: 2.842s}
  - {at: 1.52s, crash: rc-3, restart_after: 2.873s}
  - {at: 6.124s, crash: random, disk: old, restart_after: 3.542s}
  - {at: 12.582s, partition: [[ra], [rb, rc]], one_way: false, for: 2.795s}
duration: 17.749s
