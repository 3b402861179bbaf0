# 500 meetings of four on one relay: one presents at 500 kbps, and three watch.
name: small-meetings
seed: 1
duration: 10s
regions: {local: 1}
meetings:
  - name: huddle
    copies: 500
    attendees: {local: 3}
    join_over: 5s
    senders: {local: 1}
    audio: {}
    media: {layers: [150kbps, 500kbps], fps: [15, 30]}
    views:
      - {share: 100%, mode: follow, stage: medium, tiles: 0}
