name: invented-2939
seed: 2939
regions: {ra: 1}
lan: {delay: 1ms, loss: 0%}
meetings:
  - name: main
    copies: 1
    senders: {ra: 2}
    attendees: {ra: 3}
    join_over: 669ms
    speaker: {every: 3.339s}
    views:
      - {share: 50%, mode: explicit, stage: high, tiles: 2, tile_layer: low, page_every: 4.234s, access: {delay: 20ms, loss: 0%}, keyframe_requests: 200ms}
      - {share: 50%, mode: explicit, stage: high, tiles: 1, tile_layer: low, page_every: 4.961s, access: {delay: 20ms, loss: 0.3%}}
events:
  - {at: 1.295s, pause: speaker-home, for: 1.19s}
  - {at: 4.595s, pause: speaker-home, for: 87ms}
  - {at: 8.182s, drain: random, disk: empty, restart_after: 1.641s}
duration: 14.137s
