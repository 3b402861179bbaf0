# A client of a stranded relay must not dial other regions, and turn each down, before the one that it would accept.
name: stranded-client-dials-far-regions-first
seed: 7301553
regions: {ra: 4, rb: 4, rc: 1, rd: 4, re: 3}
meetings:
  - name: small
    copies: 4
    audio: {rate: 32kbps, voices: 3, murmur: 10%}
    senders: {rb: 2}
    attendees: {rc: 1, rd: 1}
    join_over: 804ms
    speaker: {every: 2.946s}
    media: {layers: [150kbps, 250kbps, 500kbps], fps: [15, 15, 15]}
    views:
      - {share: 50%, mode: explicit, stage: high, tiles: 3, tile_layer: medium}
      - {share: 50%, mode: explicit, stage: high, tiles: 3, tile_layer: low, access: {delay: 3ms, loss: 0.3%}}
trunks:
  - {between: [ra, rb], delay: 75ms, loss: 2%, burst: 2, jitter: 3ms, capacity: 2280kbps}
  - {between: [ra, rc], delay: 47ms, capacity: 3360kbps}
  - {between: [ra, rd], delay: 55ms, loss: 2%, burst: 1, jitter: 5ms, capacity: 3120kbps}
  - {between: [ra, re], delay: 70ms, loss: 2%, burst: 1, jitter: 3ms, queue: 200ms, capacity: 2280kbps}
events:
  - {at: 1.114s, crash: busiest-transit, disk: empty, restart_after: 3.021s}
  - {at: 1.52s, crash: speaker-home, restart_after: 303ms}
  - {at: 5.03s, pause: last-ack, for: 3.736s}
  - {at: 11.273s, partition: [[ra-2, ra-1, rd-2], [rc-1, ra-3, rd-1, rd-3, rb-2, ra-4, re-1, rb-1, rb-4, rd-4, re-3, re-2, rb-3]], one_way: true, for: 3.392s}
duration: 18.891s
