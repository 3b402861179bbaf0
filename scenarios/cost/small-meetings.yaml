# 500 meetings of four on one relay: two people send, and two watch both.
name: small-meetings
seed: 1
duration: 10s
regions: {local: 1}
meetings:
  - name: huddle
    copies: 500
    attendees: {local: 2}
    join_over: 5s
    senders: {local: 2}
    speaker: {every: 5s}
    views:
      - {share: 100%, mode: follow, stage: high, tiles: 1, tile_layer: low, tile_skew: 0}
