# A keyframe takes 2 s on the thin line. The slot then skipped to the next, which took as long.
name: slides
seed: 16
regions: {a: 3, b: 3}
trunks:
  - {between: [a, b], delay: 40ms, loss: 1%, capacity: 100Mbps}
meetings:
  - name: m
    senders: {a: 1}
    attendees: {a: 30, b: 30}
    join_over: 4s
    speaker: {every: 100s}
    media: {layers: [200kbps], fps: [15], keyframe_ratio: 120}
    sender_access: {delay: 10ms, loss: 1%}
    views:
      - {share: 50%, mode: follow, stage: low, tiles: 0}
      - {share: 50%, mode: follow, stage: low, tiles: 0, access: {delay: 15ms, capacity: 1Mbps, queue: 100ms}}
duration: 30s
