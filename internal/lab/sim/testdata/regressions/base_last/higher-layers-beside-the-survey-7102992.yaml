# A new link sends higher layers and replays, unpaced, while its own survey empties the policer's bucket.
name: higher-layers-beside-the-survey
seed: 7102992
regions: {ra: 5, rb: 1, rc: 5}
meetings:
  - name: small
    copies: 4
    senders: {rb: 2}
    attendees: {ra: 1, rc: 1}
    join_over: 1.357s
    speaker: {every: 3.068s}
    media: {layers: [150kbps, 250kbps, 500kbps], fps: [15, 15, 15]}
    views:
      - {share: 50%, mode: explicit, stage: high, tiles: 3, tile_layer: low}
      - {share: 50%, mode: explicit, stage: none, tiles: 3, tile_layer: medium, page_every: 4.836s, access: {delay: 8ms, loss: 1%}}
trunks:
  - {between: [ra, rb], delay: 16ms, loss: 1%, burst: 3, reorder: 1%, duplicate: 5%, capacity: 1920kbps}
  - {between: [ra, rc], delay: 16ms, jitter: 4ms, reorder: 5%, capacity: 3600kbps, policer: 86kB}
events:
  - {at: 2.68s, stutter: busiest-transit, stop: 336ms, run: 11ms, for: 3.73s}
  - {at: 8.613s, partition: [[rb, ra], [rc]], one_way: false, for: 1.453s}
  - {at: 11.913s, throttle: busiest, to: 63%, for: 2.785s}
duration: 18.573s
