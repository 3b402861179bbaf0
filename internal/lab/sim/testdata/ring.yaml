# Trees turn round a ring of equal trunks, as each is cut in turn. The last comes back slower.
duration: 30s
regions: {north: 1, east: 1, south: 1, west: 1, hub: 1}
trunk_defaults: {delay: 40ms}
trunks:
  - between: [north, east]
  - between: [east, south]
  - between: [south, west]
  - between: [west, hub]
  - between: [hub, north]
meetings:
  - name: main
    senders: {north: 1, south: 1, west: 1}
    attendees: {north: 1, east: 1, south: 1, west: 1, hub: 1}
    join_over: 1s
    media: {layers: [150kbps, 250kbps, 500kbps], fps: [15, 15, 15]}
events:
  - {at: 2s, trunk: [north, east], set: {loss: 100%}, for: 2s}
  - {at: 8s, trunk: [south, west], set: {loss: 100%}, for: 2s}
  - {at: 14s, trunk: [hub, north], set: {loss: 100%}, for: 2s}
  - {at: 22s, trunk: [north, east], set: {delay: 150ms}, for: 3s}
  - {at: 22s, trunk: [north, east], set: {loss: 100%}, for: 1s}
