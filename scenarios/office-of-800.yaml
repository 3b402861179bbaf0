# An office of 800 behind one relay, beside 40 who watch from the same region at home.
name: office-of-800
seed: 1
duration: 40s

regions: {america: 2, europe: 1}
trunks:
  - {between: [america, europe], capacity: 400Mbps, delay: 40ms, jitter: 1ms, loss: 1%}

offices:
  - {name: campus, region: america, relays: 1, line: {capacity: 200Mbps, delay: 4ms, queue: 50ms}}

meetings:
  - name: all-hands
    attendees: {america: 40, campus: 800}
    join_over: 20s
    senders: {america: 8, europe: 6}
    sender_access: {capacity: 20Mbps, delay: 5ms}
    audio: {murmur: 5%}
    speaker: {every: 4s, skew: 1.2}
    views:
      - {share: 70%, mode: follow, stage: high, tiles: 4, tile_layer: low, tile_skew: 1.2}
      - {share: 30%, mode: explicit, stage: high, tiles: 8, tile_layer: low, tile_skew: 1.0}
