# A partition leaves two equal sides with relays in every region. One side's far trunk is slow to be taken.
name: two-equal-sides
seed: 502031
regions: {ra: 3, rb: 2, rc: 3}
lan: {delay: 0s, loss: 1%}
meetings:
  - name: main
    copies: 1
    senders: {rb: 3, rc: 1}
    attendees: {ra: 1, rb: 1, rc: 2}
    join_over: 659ms
    speaker: {every: 3.1s}
    media: {layers: [150kbps, 250kbps, 500kbps], fps: [15, 15, 15]}
    views:
      - {share: 50%, mode: explicit, stage: high, tiles: 3, tile_layer: low}
      - {share: 50%, mode: explicit, stage: high, tiles: 2, tile_layer: medium}
  - name: side
    copies: 1
    senders: {rc: 1}
    attendees: {ra: 2, rb: 3}
    join_over: 782ms
    speaker: {every: 2.388s}
    media: {layers: [150kbps, 250kbps, 500kbps], fps: [15, 15, 15]}
    views:
      - {share: 50%, mode: explicit, stage: medium, tiles: 1, tile_layer: low, page_every: 3.983s}
      - {share: 50%, mode: explicit, stage: medium, tiles: 3, tile_layer: medium}
trunks:
  - {between: [ra, rb], delay: 14ms, duplicate: 1%}
  - {between: [ra, rc], delay: 52ms, jitter: 4ms}
events:
  - {at: 1292ms, partition: [[ra-3, rb-1, rc-1, rc-2], [ra-1, ra-2, rb-2, rc-3]], one_way: false, for: 3200ms}
duration: 4992ms
