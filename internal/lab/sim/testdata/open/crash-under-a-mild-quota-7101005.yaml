# A crash sends clients to a relay whose mild quota was sized for its former load. Handshakes and pings starve it.
name: crash-under-a-mild-quota
seed: 7101005
regions: {ra: 3, rb: 1, rc: 2, rd: 2}
lan: {delay: 1ms, loss: 0%}
meetings:
  - name: main
    copies: 1
    senders: {rb: 2, rc: 1, rd: 1}
    attendees: {ra: 4, rb: 1, rc: 2, rd: 1}
    join_over: 886ms
    speaker: {every: 3.991s}
    media: {layers: [150kbps, 250kbps, 500kbps], fps: [15, 15, 15]}
    views:
      - {share: 50%, mode: follow, stage: none, tiles: 3, tile_layer: medium}
      - {share: 50%, mode: explicit, stage: medium, tiles: 3, tile_layer: low}
trunks:
  - {between: [ra, rb], delay: 74ms, loss: 1%, burst: 1}
  - {between: [rb, rc], delay: 9ms, loss: 2%, burst: 1, jitter: 4ms, duplicate: 5%, queue: 10ms}
  - {between: [rc, rd], delay: 27ms, loss: 0.3%, burst: 3, jitter: 1ms}
events:
  - {at: 1.238s, crash: random, disk: kept, restart_after: 3.291s}
  - {at: 1.336s, crash: last-ack, restart_after: 715ms}
  - {at: 5.456s, crash: busiest-transit, disk: kept, restart_after: 540ms}
  - {at: 8.756s, throttle: all, to: 79%, for: 5.846s}
  - {at: 9.615s, crash: busiest, restart_after: 2.765s}
duration: 16.277s
