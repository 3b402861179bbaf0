# A region misses 1,200 chat lines and questions, and its clients are told of only 250 a second.
seed: 1
duration: 98s
regions: {east: 3, west: 2}
trunks: [{between: [east, west], delay: 58ms}]
meetings:
  - name: main
    senders: {east: 1}
    attendees: {east: 15, west: 1}
    join_over: 1s
    media: {layers: [50kbps], fps: [5]}
    activity: {questions: 2, chat: 12}
    views: [{share: 100%, stage: low, tiles: 0}]
events:
  - {at: 2s, partition: [[west], [east]], for: 90s}
