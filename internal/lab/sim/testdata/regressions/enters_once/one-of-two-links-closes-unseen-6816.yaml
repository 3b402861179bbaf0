name: invented-6816
seed: 6816
regions: {ra: 2, rb: 4, rc: 5, rd: 1, re: 5, rf: 3}
meetings:
  - name: main
    copies: 1
    senders: {ra: 1, rc: 1, rd: 1}
    attendees: {ra: 1, rb: 1, rd: 3, rf: 3}
    join_over: 1.182s
    speaker: {every: 2.341s}
    media: {layers: [150kbps, 250kbps, 500kbps], fps: [15, 15, 15]}
    sender_access: {delay: 18ms, loss: 0%}
    views:
      - {share: 50%, mode: follow, stage: high, tiles: 2, tile_layer: low}
      - {share: 50%, mode: follow, stage: high, tiles: 3, tile_layer: medium, page_every: 2.904s}
trunks:
  - {between: [ra, rb], delay: 47ms, loss: 1%, burst: 1, jitter: 2ms, queue: 20ms}
  - {between: [rb, rc], delay: 47ms, loss: 1%, burst: 1}
  - {between: [rc, rd], delay: 47ms, loss: 1%, burst: 1, jitter: 4ms}
  - {between: [rd, re], delay: 47ms, loss: 1%, burst: 2, reorder: 1%, duplicate: 5%}
  - {between: [re, rf], delay: 47ms, loss: 1%, burst: 1, jitter: 1ms}
  - {between: [ra, rf], delay: 47ms, duplicate: 1%}
events:
  - {at: 2.035s, partition: [[rb-2, ra-2], [rf-2, re-2, ra-1, rc-4, rb-3, re-1, re-3, rb-1, re-4, rc-5, re-5, rc-1, rf-1, rc-2, rc-3, rf-3, rb-4, rd-1]], one_way: false, for: 643ms}
  - {at: 5.335s, trunk: [ra, rb], set: {loss: 3%, burst: 10}, for: 1.326s}
  - {at: 8.635s, isolate: last-ack, for: 2.15s}
duration: 12.935s
