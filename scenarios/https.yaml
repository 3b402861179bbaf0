# Viewers whose media comes over HTTPS, on good lines and bad, through a crash, a pause and a drain.
name: https
seed: 1
duration: 36s

regions: {east: 3, west: 3}

trunks:
  - {between: [east, west], capacity: 100Mbps, delay: 30ms, jitter: 1ms, loss: 1%}

meetings:
  - name: main
    attendees: {east: 16, west: 16}
    join_over: 2s
    senders: {east: 3, west: 2}
    speaker: {every: 2s, skew: 1.0}
    audio: {rate: 32kbps, voices: 3, murmur: 10%}
    activity: {questions: 1, upvotes: 5, chat: 2}
    views:
      - {name: webrtc, share: 25%, mode: follow, stage: high, tiles: 2}
      - {name: office, share: 25%, transport: https, mode: follow, stage: high, tiles: 2}
      - {name: home, share: 25%, transport: https, stage: high, tiles: 4, access: {capacity: 25Mbps, delay: 12ms, jitter: 2ms, loss: 0.3%}}
      - {name: phones, share: 25%, transport: https, stage: high, tiles: 3, access: {capacity: 1400kbps, delay: 30ms, jitter: 5ms, loss: 1%}}

events:
  - {at: 6s, within: 1s, crash: busiest, restart_after: 3s}
  - {at: 12s, poll: 80%, over: 3s}
  - {at: 16s, within: 1s, pause: busiest, for: 3s}
  - {at: 26s, within: 1s, drain: busiest, restart_after: 2s}
