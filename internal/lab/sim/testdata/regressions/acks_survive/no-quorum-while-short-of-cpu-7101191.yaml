# A saved session must not be refused as no_quorum because its relays are slow.
name: no-quorum-while-short-of-cpu
seed: 7101191
regions: {ra: 1}
meetings:
  - name: main
    copies: 1
    senders: {ra: 3}
    attendees: {ra: 3}
    join_over: 1.184s
    speaker: {every: 1.64s}
    media: {layers: [150kbps, 250kbps, 500kbps], fps: [15, 15, 15]}
    views:
      - {share: 50%, mode: follow, stage: high, tiles: 1, tile_layer: low}
      - {share: 50%, mode: follow, stage: high, tiles: 2, tile_layer: medium, access: {delay: 28ms, loss: 0.3%}}
  - name: side
    copies: 1
    senders: {ra: 1}
    attendees: {ra: 3}
    join_over: 578ms
    speaker: {every: 2.132s}
    media: {layers: [150kbps, 250kbps, 500kbps], fps: [15, 15, 15]}
    attendee_turnover: 100%
    sender_access: {delay: 3ms, loss: 0%}
    views:
      - {share: 50%, mode: explicit, stage: medium, tiles: 2, tile_layer: low, access: {delay: 2ms, loss: 0%}}
      - {share: 50%, mode: explicit, stage: medium, tiles: 3, tile_layer: low}
events:
  - {at: 2.74s, pause: busiest-transit, for: 190ms}
  - {at: 6.04s, stutter: busiest-transit, stop: 588ms, run: 10ms, for: 5.545s}
  - {at: 6.612s, crash: busiest-transit, restart_after: 267ms}
  - {at: 13.152s, pause: last-ack, for: 825ms}
duration: 17.452s
