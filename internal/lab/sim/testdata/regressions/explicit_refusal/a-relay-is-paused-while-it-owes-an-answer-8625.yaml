name: invented-8625
seed: 8625
regions: {ra: 2, rb: 1, rc: 1}
meetings:
  - name: main
    copies: 1
    senders: {ra: 3, rc: 1}
    attendees: {rb: 1, rc: 2}
    join_over: 389ms
    speaker: {every: 2.433s}
    media: {layers: [150kbps, 250kbps, 500kbps], fps: [15, 15, 15]}
    sender_access: {delay: 22ms, loss: 0%}
    views:
      - {share: 50%, mode: explicit, stage: high, tiles: 2, tile_layer: medium}
      - {share: 50%, mode: explicit, stage: none, tiles: 1, tile_layer: medium, access: {delay: 28ms, loss: 0%}}
trunks:
  - {between: [ra, rb], delay: 30ms, jitter: 1ms, queue: 200ms}
  - {between: [rb, rc], delay: 50ms, jitter: 2ms}
events:
  - {at: 1.381s, pause: busiest-transit, for: 3.271s}
  - {at: 4.702s, pause: last-ack, for: 4.52s}
duration: 11.465s
