name: trees-stay-on-a-lagging-trunk
seed: 7
duration: 20s
regions: {a: 3, b: 3, c: 3, d: 3}
trunks:
  - {between: [a, b], delay: 20ms, loss: 1%}
  - {between: [b, c], delay: 30ms, loss: 1%}
  - {between: [c, d], delay: 25ms, loss: 1%}
  - {between: [d, a], delay: 60ms, loss: 1%}
meetings:
  - name: all-hands
    attendees: {a: 5, b: 10, c: 10, d: 5}
    join_over: 2s
    senders: {a: 2, b: 2, c: 2, d: 2}
    views:
      - {share: 100%, mode: explicit, stage: high, tiles: 3, tile_layer: low, page_every: 2s}
events:
  - {at: 5000ms, trunk: [a, b], set: {delay: 220ms}}
  - {at: 5400ms, trunk: [a, b], set: {delay: 420ms}}
  - {at: 5800ms, trunk: [a, b], set: {delay: 620ms}}
  - {at: 6200ms, trunk: [a, b], set: {delay: 820ms}}
  - {at: 6600ms, trunk: [a, b], set: {delay: 1020ms}}
  - {at: 7000ms, trunk: [a, b], set: {delay: 1220ms}}
  - {at: 7400ms, trunk: [a, b], set: {delay: 1420ms}}
  - {at: 7800ms, trunk: [a, b], set: {delay: 1620ms}}
  - {at: 8200ms, trunk: [a, b], set: {delay: 1820ms}}
  - {at: 8600ms, trunk: [a, b], set: {delay: 2020ms}}
  - {at: 9000ms, trunk: [a, b], set: {delay: 2220ms}}
  - {at: 9400ms, trunk: [a, b], set: {delay: 2420ms}}
  - {at: 9800ms, trunk: [a, b], set: {delay: 2620ms}}
  - {at: 10200ms, trunk: [a, b], set: {delay: 2820ms}}
  - {at: 10600ms, trunk: [a, b], set: {delay: 3020ms}}
