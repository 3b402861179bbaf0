# Two equal sides. One part's only way to its side is a long trunk that it has yet to dial.
name: an-equal-side-dials-late
seed: 8
regions: {a: 3, b: 3, c: 3, d: 3}
trunks:
  - {between: [a, b], delay: 20ms, loss: 1%}
  - {between: [b, c], delay: 30ms, loss: 1%}
  - {between: [c, d], delay: 25ms, loss: 1%}
  - {between: [a, d], delay: 120ms, loss: 1%}
meetings:
  - name: main
    senders: {a: 1, b: 1, c: 1, d: 1}
    attendees: {a: 3, b: 3, c: 3, d: 3}
    join_over: 300ms
    speaker: {every: 2s}
    media: {layers: [150kbps, 250kbps], fps: [15, 15]}
    views:
      - {share: 100%, mode: explicit, stage: medium, tiles: 2, tile_layer: low}
events:
  - {at: 2500ms, within: 100ms, partition: [[d-3, b-3, a-1, d-2, b-2, b-1], [c-1, c-2, c-3, a-2, d-1, a-3]], one_way: true, for: 3500ms}
duration: 6300ms
