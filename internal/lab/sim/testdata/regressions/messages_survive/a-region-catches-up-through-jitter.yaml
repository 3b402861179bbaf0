# Replies come late by jitter. The fetch took that for a queue of its own, and caught up slower than the meeting voted.
seed: 2
duration: 18s
regions: {east: 3, sa-east: 2}
trunks: [{between: [east, sa-east], delay: 58ms, jitter: 80ms}]
meetings:
  - name: main
    senders: {east: 1}
    attendees: {east: 80, sa-east: 2}
    join_over: 1s
    media: {layers: [50kbps], fps: [5]}
    activity: {questions: 10, upvotes: 400, chat: 10}
    views: [{share: 100%, stage: low}]
events:
  - {at: 2s, partition: [[sa-east], [east]], for: 10s}
