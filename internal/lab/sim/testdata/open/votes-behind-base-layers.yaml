# Base layers fill the only trunk, so the votes that a region has missed trickle in behind them.
seed: 1
duration: 18s
regions: {east: 3, west: 2}
trunks: [{between: [east, west], delay: 58ms, capacity: 600kbps}]
meetings:
  - name: main
    senders: {east: 4}
    attendees: {east: 30, west: 1}
    join_over: 1s
    media: {layers: [150kbps], fps: [15]}
    activity: {questions: 10, upvotes: 200, chat: 10}
    views: [{share: 100%, stage: low, tiles: 3, tile_layer: low}]
events:
  - {at: 2s, partition: [[west], [east]], for: 10s}
