name: invented-7421
seed: 7421
regions: {ra: 5, rb: 3, rc: 3, rd: 3, re: 2}
lan: {delay: 0s, loss: 1%}
meetings:
  - name: main
    copies: 1
    senders: {rb: 2, rc: 1, rd: 1}
    attendees: {ra: 3, rc: 1, re: 1}
    join_over: 1.259s
    speaker: {every: 1.853s}
    media: {layers: [150kbps, 250kbps, 500kbps], fps: [15, 15, 15]}
    sender_turnover: 5.168s
    views:
      - {share: 50%, mode: explicit, stage: high, tiles: 2, tile_layer: medium}
      - {share: 50%, mode: explicit, stage: high, tiles: 3, tile_layer: medium, page_every: 5.342s, access: {delay: 4ms, loss: 0%}}
trunks:
  - {between: [ra, rb], delay: 47ms, loss: 1%, burst: 1}
  - {between: [rb, rc], delay: 47ms}
  - {between: [rc, rd], delay: 47ms, jitter: 3ms, queue: 10ms}
  - {between: [rd, re], delay: 47ms}
  - {between: [ra, re], delay: 47ms}
events:
  - {at: 1.256s, partition: [[ra-2, rb-3, rc-3, rb-1, rd-2, ra-5, ra-1, ra-3], [rc-1, rc-2, re-1, rd-3, re-2, rb-2, rd-1, ra-4]], one_way: false, for: 96ms}
  - {at: 4.556s, partition: [[ra-4, rd-1, rc-2, rd-3, ra-1, rc-3, re-2, re-1], [ra-3, ra-5, rd-2, ra-2, rb-3, rb-2, rb-1, rc-1]], one_way: true, for: 4.404s}
duration: 12.475s
