# Random loss on a trunk and on last miles. The asked-layer share should stay at 1.
duration: 30s
regions: {east: 3, west: 3}
trunks:
  - {between: [east, west], delay: 40ms, loss: 8%}
meetings:
  - name: main
    attendees: {east: 40, west: 60}
    senders: {east: 4, west: 2}
    join_over: 3s
    views:
      - {share: 50%, stage: high, tiles: 3}
      - {share: 50%, stage: high, tiles: 3, access: {capacity: 25Mbps, delay: 12ms, loss: 5%}}
