# Fifty shops whose three viewers use a third of their line.
seed: 2
duration: 40s
regions: {east: 3}
offices: [{name: shop, copies: 50, region: east, line: {capacity: 25Mbps, delay: 12ms, queue: 100ms}}]
meetings:
  - name: all-hands
    attendees: {shop: 3}
    join_over: 5s
    senders: {east: 12}
    audio: {murmur: 5%}
    speaker: {every: 2s, skew: 1.0}
    views:
      - {share: 35%, mode: explicit, stage: high, tiles: 8}
      - {share: 35%, mode: follow, stage: high, tiles: 4}
      - {share: 30%, mode: follow, stage: high, tiles: 4, access: {capacity: 25Mbps, delay: 12ms, jitter: 2ms, loss: 0.3%}}
