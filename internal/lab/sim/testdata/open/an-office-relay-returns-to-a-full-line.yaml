# The relay's new link must not probe the line under the viewers who have yet to move.
name: an-office-relay-returns-to-a-full-line
seed: 5
duration: 13s
regions: {east: 3, west: 1}
trunks: [{between: [east, west], delay: 45ms}]
offices: [{name: lab, region: east, relays: 1, line: {capacity: 15Mbps, delay: 6ms, policer: 100kB}}]
meetings:
  - name: talk
    attendees: {east: 3, lab: 15}
    join_over: 1s
    senders: {east: 3, west: 3}
    speaker: {every: 3s}
    views: [{share: 50%, mode: follow, stage: high, tiles: 3}, {share: 50%, mode: explicit, stage: medium, tiles: 4}]
events:
  - {at: 3s, crash: lab-box-1, restart_after: 6s}
