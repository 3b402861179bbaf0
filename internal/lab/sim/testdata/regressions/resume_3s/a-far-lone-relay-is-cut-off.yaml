# A region of one relay is cut off. Its clients need nearly all of their time for round trips to the next relay.
name: a-far-lone-relay-is-cut-off
seed: 1
regions: {east: 3, west: 1}
trunks:
  - {between: [east, west], delay: 140ms}
meetings:
  - name: main
    senders: {east: 1, west: 1}
    attendees: {east: 3, west: 3}
    join_over: 300ms
    speaker: {every: 2s}
    media: {layers: [150kbps, 250kbps], fps: [15, 15]}
    views:
      - {share: 100%, mode: explicit, stage: medium, tiles: 2, tile_layer: low}
events:
  - {at: 2500ms, within: 100ms, isolate: west-1, for: 5s}
duration: 8s
