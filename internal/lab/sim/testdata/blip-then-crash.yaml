# A short cut of a trunk is long over when a relay crashes, so it excuses no lost session.
duration: 18s
regions: {east: 3, west: 3}
trunks: [{between: [east, west], delay: 30ms, loss: 1%}]
meetings:
  - {name: main, attendees: {east: 15, west: 15}, senders: {east: 2, west: 2}, join_over: 2s, views: [{share: 100%, mode: explicit, stage: high, tiles: 2}]}
events:
  - {at: 12s, crash: busiest, restart_after: 2s}
  - {at: 1s, trunk: [east, west], set: {loss: 100%}, for: 200ms}
