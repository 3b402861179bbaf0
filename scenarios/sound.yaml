# The smoke run with sound: the speaker talks, the others murmur now and then, and the speaker's relay crashes.
name: sound
seed: 1
duration: 24s

regions: {east: 3, west: 2, south: 1}

trunk_defaults: {capacity: 100Mbps, jitter: 1ms, loss: 1%}
trunks:
  - {between: [east, west], delay: 30ms}
  - {between: [west, south], delay: 20ms}
  - {between: [east, south], delay: 70ms}

meetings:
  - name: sound
    attendees: {east: 12, west: 12, south: 6}
    join_over: 2s
    senders: {east: 3, west: 2, south: 1}
    sender_access: {capacity: 20Mbps, delay: 5ms}
    speaker: {every: 2s, skew: 1.0}
    audio: {rate: 32kbps, voices: 3, murmur: 10%}
    views:
      - {share: 50%, mode: explicit, stage: high, tiles: 2, tile_layer: low}
      - share: 50%
        mode: follow
        stage: high
        tiles: 2
        tile_layer: low
        access: {capacity: 25Mbps, delay: 12ms, jitter: 2ms}

events:
  - {at: 9s, crash: speaker-home, restart_after: 4s}
