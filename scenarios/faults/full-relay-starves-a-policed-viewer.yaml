# A relay with so many clients that it wakes only every 12 ms must still fill a policed last mile, which has room for all base layers.
name: full-relay-starves-a-policed-viewer
seed: 1
duration: 15s
regions: {east: 1}
meetings:
  - name: main
    senders: {east: 17}
    attendees: {east: 4}
    join_over: 1s
    speaker: {every: 4s}
    views:
      - {share: 100%, mode: follow, stage: high, tiles: 16, tile_layer: low, access: {capacity: 4Mbps, policer: 40kB, delay: 10ms}}
  - name: local
    senders: {east: 1}
    attendees: {east: 120}
    join_over: 3s
    views:
      - {share: 100%, mode: follow, stage: low, tiles: 0}
