# The only relay of a transit region stutters, and keeps taking its trunks and clients back.
name: a-lone-transit-relay-stutters
seed: 1057
regions: {ra: 2, rb: 1, rc: 1}
lan: {delay: 0s, loss: 0%}
meetings:
  - name: main
    copies: 1
    senders: {ra: 1, rc: 2}
    attendees: {ra: 1, rb: 2, rc: 2}
    join_over: 952ms
    speaker: {every: 3.648s}
    media: {layers: [150kbps, 250kbps, 500kbps], fps: [15, 15, 15]}
    views:
      - {share: 50%, mode: explicit, stage: high, tiles: 1, tile_layer: low, access: {delay: 7ms, loss: 0.3%}}
      - {share: 50%, mode: explicit, stage: high, tiles: 2, tile_layer: low}
trunks:
  - {between: [ra, rb], delay: 64ms, loss: 2%, burst: 2, reorder: 1%}
  - {between: [rb, rc], delay: 58ms, duplicate: 1%, queue: 10ms}
events:
  - {at: 2.047s, stutter: last-ack, stop: 1.204s, run: 15ms, for: 4.048s}
  - {at: 8.968s, stutter: busiest-transit, stop: 1.906s, run: 303ms, for: 4.851s}
duration: 16.811s
