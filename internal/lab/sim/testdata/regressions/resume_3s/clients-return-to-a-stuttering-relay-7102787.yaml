# The sound relay counts as stranded, and one that has just woken from a long stop greets as if it were well, so clients go back to it.
name: clients-return-to-a-stuttering-relay
seed: 7102787
regions: {ra: 2}
lan: {delay: 2ms, loss: 0.2%}
meetings:
  - name: main
    copies: 1
    senders: {ra: 3}
    attendees: {ra: 4}
    join_over: 1.483s
    speaker: {every: 2.005s}
    media: {layers: [150kbps, 250kbps, 500kbps], fps: [15, 15, 15]}
    views:
      - {share: 50%, mode: explicit, stage: high, tiles: 2, tile_layer: medium}
      - {share: 50%, mode: follow, stage: high, tiles: 3, tile_layer: low}
  - name: side
    copies: 1
    senders: {ra: 2}
    attendees: {ra: 3}
    join_over: 1.185s
    speaker: {every: 2.05s}
    media: {layers: [150kbps, 250kbps, 500kbps], fps: [15, 15, 15]}
    views:
      - {share: 50%, mode: explicit, stage: high, tiles: 2, tile_layer: low, access: {delay: 23ms, loss: 0.3%}}
      - {share: 50%, mode: explicit, stage: medium, tiles: 1, tile_layer: low}
events:
  - {at: 2.059s, crash: ra-1, restart_after: 2.126s}
  - {at: 2.059s, crash: ra-2, restart_after: 2.119s}
  - {at: 5.359s, stutter: random, stop: 1.906s, run: 6ms, for: 6.717s}
  - {at: 15.013s, stutter: busiest, stop: 937ms, run: 5ms, for: 1.756s}
duration: 19.313s
