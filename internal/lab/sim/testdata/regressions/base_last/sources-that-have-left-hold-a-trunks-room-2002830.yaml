# A trunk comes back, and some sources leave a detour that is short of room for base layers. The rest need their room.
name: invented-2002830
seed: 2002830
regions: {ra: 1, rb: 1, rc: 5}
meetings:
  - name: small
    copies: 3
    senders: {ra: 1, rb: 1}
    attendees: {ra: 1, rc: 1}
    join_over: 1.311s
    speaker: {every: 3.928s}
    media: {layers: [150kbps, 250kbps, 500kbps], fps: [15, 15, 15]}
    sender_access: {delay: 11ms, loss: 0%}
    audio: {rate: 32kbps, voices: 3, murmur: 10%}
    views:
      - {share: 50%, mode: explicit, stage: high, tiles: 3, tile_layer: medium, access: {delay: 12ms, loss: 0%}}
      - {share: 50%, mode: explicit, stage: none, tiles: 2, tile_layer: low, access: {delay: 3ms, loss: 1%}}
trunks:
  - {between: [ra, rb], delay: 12ms, loss: 0.3%, burst: 3, jitter: 5ms, duplicate: 1%, capacity: 2430kbps}
  - {between: [rb, rc], delay: 2ms, jitter: 4ms, capacity: 2700kbps}
  - {between: [ra, rc], delay: 39ms, jitter: 3ms, capacity: 1350kbps}
events:
  - {at: 2.526s, trunk: [ra, rc], set: {loss: 100%}, for: 2.236s}
  - {at: 7.386s, trunk: [rb, rc], set: {loss: 100%}, for: 848ms}
  - {at: 9.091s, trunk: [rb, rc], set: {loss: 100%}, for: 585ms}
  - {at: 10.822s, trunk: [rb, rc], set: {loss: 100%}, for: 861ms}
duration: 15.498s
