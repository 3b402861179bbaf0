# A quota of over 50% that follows a stutter makes the relay give up its viewers' stages.
name: mild-quota-stops-stages
seed: 7100267
regions: {ra: 1, rb: 2}
lan: {delay: 0s, loss: 0%}
meetings:
  - name: small
    copies: 3
    senders: {ra: 1, rb: 1}
    attendees: {rb: 2}
    join_over: 810ms
    speaker: {every: 1.84s}
    media: {layers: [150kbps, 250kbps, 500kbps], fps: [15, 15, 15]}
    views:
      - {share: 50%, mode: explicit, stage: high, tiles: 3, tile_layer: medium}
      - {share: 50%, mode: follow, stage: medium, tiles: 2, tile_layer: low}
trunks:
  - {between: [ra, rb], delay: 24ms, jitter: 1ms, capacity: 1440kbps, policer: 19kB}
events:
  - {at: 2.302s, stutter: last-ack, stop: 145ms, run: 16ms, for: 6.801s}
  - {at: 9.713s, throttle: rb, to: 61%, for: 5.648s}
duration: 18.476s
