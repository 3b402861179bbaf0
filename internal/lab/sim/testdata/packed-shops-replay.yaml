# A few viewers keep every high layer in the relays' caches, so that most new stages are replayed from an old keyframe.
seed: 10
duration: 12s
regions: {east: 3}
offices: [{name: shop, copies: 12, region: east, line: {capacity: 25Mbps, delay: 12ms, queue: 80ms}}]
meetings:
  - name: all-hands
    attendees: {shop: 3, east: 12}
    join_over: 3s
    senders: {east: 5}
    audio: {murmur: 5%}
    speaker: {every: 2s, skew: 0}
    media: {keyframe_every: 1700ms}
    views:
      - {share: 30%, mode: explicit, stage: high, tiles: 4}
      - {share: 62%, mode: follow, stage: high, tiles: 4}
      - {share: 8%, mode: explicit, stage: high, tiles: 4, tile_layer: high}
