# 300 offices with a relay each. The relays that feed a third of them crash, and so do some of their own.
name: 300-offices
seed: 1
duration: 20s

regions: {east: 3, west: 1}
trunks:
  - {between: [east, west], capacity: 400Mbps, delay: 30ms, loss: 1%}

offices:
  - {name: shop, copies: 300, region: east, relays: 1, line: {capacity: 25Mbps, delay: 12ms, jitter: 1ms, loss: 0.1%, queue: 80ms}}

meetings:
  - name: all-hands
    attendees: {shop: 1}
    join_over: 5s
    senders: {east: 2, west: 2}
    audio: {murmur: 5%}
    speaker: {every: 4s}
    views:
      - {share: 70%, mode: follow, stage: high, tiles: 2}
      - {share: 30%, mode: explicit, stage: high, tiles: 3}

events:
  - {at: 3s, crash: shop-7-box-1, restart_after: 4s}
  - {at: 3s, crash: shop-200-box-1, silent: true, restart_after: 4s}
  - {at: 8s, crash: east-2, restart_after: 4s}
