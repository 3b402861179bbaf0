name: invented-18743
seed: 18743
regions: {ra: 1, rb: 3, rc: 3, rd: 4, re: 3, rf: 1}
meetings:
  - name: main
    copies: 1
    senders: {ra: 1, rb: 1, rc: 1, rf: 1}
    attendees: {ra: 3, rb: 1, rc: 2, re: 4}
    join_over: 415ms
    speaker: {every: 3.196s}
    sender_access: {delay: 16ms, loss: 0%}
    views:
      - {share: 50%, mode: follow, stage: high, tiles: 2, tile_layer: medium, page_every: 2.506s}
      - {share: 50%, mode: explicit, stage: none, tiles: 2, tile_layer: low, page_every: 5.68s}
trunks:
  - {between: [ra, rb], delay: 50ms}
  - {between: [rb, rc], delay: 50ms, loss: 1%, burst: 1, reorder: 5%}
  - {between: [rc, rd], delay: 50ms, loss: 2%, burst: 2, duplicate: 1%, queue: 20ms}
  - {between: [rd, re], delay: 50ms, loss: 0.3%, burst: 1}
  - {between: [re, rf], delay: 50ms, loss: 1%, burst: 1, jitter: 1ms, queue: 10ms}
events:
  - {at: 1.807s, drain: last-ack, disk: old, restart_after: 705ms}
  - {at: 5.107s, pause: busiest-transit, for: 1.83s}
  - {at: 8.644s, crash: rb-1, restart_after: 4.874s}
  - {at: 8.644s, crash: rb-2, restart_after: 4.668s}
  - {at: 8.644s, crash: rb-3, restart_after: 4.904s}
duration: 17.658s
