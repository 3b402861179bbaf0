name: all-crash-and-the-first-back-pauses
seed: 602717
regions: {ra: 1, rb: 1}
lan: {delay: 2ms, loss: 0.2%}
meetings:
  - name: main
    copies: 1
    senders: {ra: 1, rb: 1}
    attendees: {ra: 4, rb: 2}
    join_over: 1.342s
    speaker: {every: 2.079s}
    media: {layers: [150kbps, 250kbps, 500kbps], fps: [15, 15, 15]}
    sender_access: {delay: 13ms, loss: 0.5%}
    audio: {rate: 32kbps, voices: 3, murmur: 10%}
    views:
      - {share: 50%, mode: explicit, stage: none, tiles: 2, tile_layer: low, page_every: 5.16s}
      - {share: 50%, mode: follow, stage: high, tiles: 2, tile_layer: low}
  - name: side
    copies: 1
    senders: {ra: 1}
    attendees: {ra: 4, rb: 2}
    join_over: 1.113s
    speaker: {every: 1.835s}
    media: {layers: [150kbps, 250kbps, 500kbps], fps: [15, 15, 15]}
    sender_turnover: 8.53s
    audio: {rate: 32kbps, voices: 3, murmur: 10%}
    views:
      - {share: 50%, mode: follow, stage: high, tiles: 3, tile_layer: low, page_every: 4.481s}
      - {share: 50%, mode: explicit, stage: medium, tiles: 2, tile_layer: medium, page_every: 3.12s}
trunks:
  - {between: [ra, rb], delay: 70ms, reorder: 5%, duplicate: 5%, queue: 200ms}
events:
  - {at: 2.104s, crash: random, disk: kept, restart_after: 4.02s}
  - {at: 2.172s, crash: last-ack, restart_after: 4.396s}
  - {at: 6.676s, pause: last-ack, for: 4.711s}
  - {at: 14.266s, pause: busiest-transit, for: 1.273s}
duration: 18.652s
