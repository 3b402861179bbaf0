# Listeners leave a draining relay one by one, while those who remain keep its sound flowing.
duration: 5s
regions: {a: 3}
meetings:
  - name: main
    senders: {a: 3}
    attendees: {a: 12}
    join_over: 500ms
    speaker: {every: never}
    audio: {}
    views: [{share: 50%}, {share: 50%, access: {delay: 60ms}}]
events: [{at: 1500ms, drain: busiest}]
