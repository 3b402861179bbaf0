# The busiest trunk is cut again and again. There is a way round.
duration: 24s
regions: {east: 3, west: 3, south: 3}
trunk_defaults: {capacity: 100Mbps, jitter: 1ms, loss: 1%}
trunks:
  - {between: [east, west], delay: 30ms}
  - {between: [west, south], delay: 20ms}
  - {between: [east, south], delay: 70ms}
meetings:
  - name: main
    attendees: {east: 45, west: 45, south: 30}
    senders: {east: 3, west: 2, south: 1}
    join_over: 3s
    attendee_turnover: 20%
    views:
      - {share: 60%, mode: explicit, stage: high, tiles: 3}
      - {share: 40%, mode: follow, stage: high, tiles: 3, access: {capacity: 25Mbps, delay: 12ms, jitter: 2ms, loss: 0.3%}}
events:
  - {at: 3000ms, trunk: [east, west], set: {loss: 100%}, for: 300ms}
  - {at: 4000ms, trunk: [east, west], set: {loss: 100%}, for: 500ms}
  - {at: 5000ms, trunk: [east, west], set: {loss: 100%}, for: 1000ms}
  - {at: 7000ms, trunk: [east, west], set: {loss: 100%}, for: 450ms}
  - {at: 8950ms, trunk: [east, west], set: {loss: 100%}, for: 2000ms}
  - {at: 11350ms, trunk: [east, west], set: {loss: 100%}, for: 600ms}
  - {at: 13950ms, trunk: [east, west], set: {loss: 100%}, for: 800ms}
  - {at: 15050ms, trunk: [east, west], set: {loss: 100%}, for: 1500ms}
