# Newcomers with sound, on thin and jittery lines whose queues hold only a few packets.
name: shallow-queues-on-thin-lines
seed: 921
duration: 6s
regions: {east: 1}
meetings:
  - name: main
    audio: {rate: 32kbps, voices: 3, murmur: 10%}
    attendees: {east: 60}
    join_over: 2s
    senders: {east: 6}
    speaker: {every: 2s}
    views:
      - {share: 25%, mode: explicit, stage: high, tiles: 2, tile_layer: low, access: {capacity: 900kbps, delay: 30ms, jitter: 8ms, queue: 30ms}}
      - {share: 25%, mode: explicit, stage: high, tiles: 3, tile_layer: low, access: {capacity: 1300kbps, delay: 20ms, jitter: 8ms, queue: 30ms}}
      - {share: 25%, mode: follow, stage: high, tiles: 4, tile_layer: low, access: {capacity: 1500kbps, delay: 30ms, jitter: 8ms, queue: 30ms}}
      - {share: 25%, mode: follow, stage: high, tiles: 4, tile_layer: low, access: {capacity: 2500kbps, delay: 15ms, jitter: 8ms, queue: 30ms}}
