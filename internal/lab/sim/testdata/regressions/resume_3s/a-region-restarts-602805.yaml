name: a-region-restarts
seed: 602805
regions: {ra: 5, rb: 1}
meetings:
  - name: main
    copies: 1
    senders: {ra: 2, rb: 2}
    attendees: {rb: 3}
    join_over: 1.355s
    speaker: {every: 2.213s}
    media: {layers: [150kbps, 250kbps, 500kbps], fps: [15, 15, 15]}
    sender_turnover: 7.12s
    sender_access: {delay: 22ms, loss: 0%}
    audio: {rate: 32kbps, voices: 3, murmur: 10%}
    views:
      - {share: 50%, mode: follow, stage: high, tiles: 3, tile_layer: low, page_every: 2.718s, access: {delay: 26ms, loss: 0.3%}}
      - {share: 50%, mode: explicit, stage: high, tiles: 3, tile_layer: low}
trunks:
  - {between: [ra, rb], delay: 78ms, jitter: 4ms, reorder: 5%, queue: 500ms}
events:
  - {at: 1.932s, crash: ra-1, restart_after: 1.913s}
  - {at: 1.932s, crash: ra-2, restart_after: 1.942s}
  - {at: 1.932s, crash: ra-3, restart_after: 1.683s}
  - {at: 1.932s, crash: ra-4, restart_after: 1.658s}
  - {at: 1.932s, crash: ra-5, restart_after: 1.783s}
  - {at: 5.862s, crash: random, disk: empty, restart_after: 669ms}
  - {at: 9.162s, crash: busiest, disk: empty, restart_after: 3.055s}
  - {at: 9.447s, crash: busiest-transit, restart_after: 707ms}
duration: 14.417s
