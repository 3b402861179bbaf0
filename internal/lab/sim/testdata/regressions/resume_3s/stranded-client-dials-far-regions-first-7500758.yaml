# A client of a stranded relay must not dial other regions, and turn each down, before the one that it would accept.
name: stranded-client-dials-far-regions-first
seed: 7500758
regions: {ra: 3, rb: 3, rc: 2, rd: 4}
meetings:
  - name: main
    copies: 1
    senders: {ra: 2, rc: 1, rd: 1}
    attendees: {ra: 3, rb: 2, rc: 2, rd: 2}
    join_over: 986ms
    speaker: {every: 3.48s}
    media: {layers: [150kbps, 250kbps, 500kbps], fps: [15, 15, 15]}
    views:
      - {share: 50%, mode: explicit, stage: medium, tiles: 3, tile_layer: low, access: {delay: 19ms, loss: 1%}}
      - {share: 50%, mode: explicit, stage: high, tiles: 3, tile_layer: medium, page_every: 4.787s, access: {delay: 25ms, loss: 0.3%}}
trunks:
  - {between: [ra, rb], delay: 43ms, loss: 0.3%, burst: 3, jitter: 2ms}
  - {between: [rb, rc], delay: 67ms, loss: 1%, burst: 2}
  - {between: [rc, rd], delay: 64ms, jitter: 1ms, duplicate: 1%, queue: 200ms}
events:
  - {at: 1489ms, partition: [[ra-3, rb-2, rc-1, rc-2, rd-2, rd-3, rd-4], [ra-1, ra-2, rb-1, rb-3, rd-1]], one_way: true, for: 3200ms}
duration: 5189ms
