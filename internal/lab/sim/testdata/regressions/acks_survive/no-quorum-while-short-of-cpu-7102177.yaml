# A saved session is refused as no_quorum because its relays are slow, not gone.
name: no-quorum-while-short-of-cpu
seed: 7102177
regions: {ra: 3, rb: 1, rc: 3, rd: 2, re: 1, rf: 3}
meetings:
  - name: main
    copies: 1
    senders: {rb: 1, rc: 1, rd: 2}
    attendees: {ra: 4, rc: 2, rd: 3, re: 1, rf: 2}
    join_over: 961ms
    speaker: {every: 2.12s}
    media: {layers: [150kbps, 250kbps, 500kbps], fps: [15, 15, 15]}
    sender_turnover: 6.89s
    views:
      - {share: 50%, mode: explicit, stage: high, tiles: 2, tile_layer: low}
      - {share: 50%, mode: explicit, stage: high, tiles: 1, tile_layer: medium, page_every: 4.528s}
trunks:
  - {between: [ra, rb], delay: 31ms, loss: 1%, burst: 1, jitter: 2ms, reorder: 5%, duplicate: 1%}
  - {between: [ra, rc], delay: 31ms, queue: 500ms}
  - {between: [rb, rd], delay: 31ms, loss: 1%, burst: 3, jitter: 4ms}
  - {between: [ra, re], delay: 31ms, reorder: 1%}
  - {between: [rc, rf], delay: 31ms}
  - {between: [rb, re], delay: 31ms, loss: 1%, burst: 1}
  - {between: [rc, re], delay: 31ms, jitter: 1ms}
  - {between: [ra, rd], delay: 31ms, duplicate: 1%}
events:
  - {at: 1.151s, crash: rd-1, restart_after: 2.21s}
  - {at: 1.151s, crash: rd-2, restart_after: 2.051s}
  - {at: 4.451s, throttle: all, to: 64%, for: 5.948s}
  - {at: 12.649s, throttle: rc, to: 52%, for: 5.651s}
duration: 20.132s
