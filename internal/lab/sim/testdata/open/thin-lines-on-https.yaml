# Viewers on HTTPS whose thin lines often stall.
name: thin-lines-on-https
seed: 2
duration: 16s

regions: {east: 3, west: 3}

trunks:
  - {between: [east, west], capacity: 100Mbps, delay: 30ms, jitter: 1ms, loss: 1%}

meetings:
  - name: main
    attendees: {east: 40, west: 40}
    join_over: 2s
    senders: {east: 3, west: 2}
    speaker: {every: 2s, skew: 1.0}
    audio: {rate: 32kbps, voices: 3, murmur: 10%}
    activity: {questions: 1, upvotes: 5, chat: 2}
    views:
      - {name: phones, share: 100%, transport: https, stage: high, tiles: 3, access: {capacity: 1400kbps, delay: 30ms, jitter: 5ms, loss: 1%}}

events:
  - {at: 6s, within: 1s, crash: busiest, restart_after: 3s}
  - {at: 12s, poll: 80%, over: 3s}
