# A trunk's capacity swings every 1 to 3 s for a minute.
duration: 72s
regions: {east: 3, west: 3}
trunks:
  - {between: [east, west], delay: 40ms, loss: 1%}
meetings:
  - name: main
    attendees: {east: 40, west: 60}
    senders: {east: 4, west: 2}
    join_over: 3s
    views:
      - {share: 60%, mode: explicit, stage: high, tiles: 3}
      - {share: 40%, mode: follow, stage: high, tiles: 3, access: {capacity: 25Mbps, delay: 12ms, jitter: 2ms, loss: 0.3%}}
events:
  - {at: 3000ms, trunk: [east, west], set: {capacity: 3000kbps}, for: 1400ms}
  - {at: 4400ms, trunk: [east, west], set: {capacity: 10000kbps}, for: 1200ms}
  - {at: 5600ms, trunk: [east, west], set: {capacity: 2000kbps}, for: 1300ms}
  - {at: 6900ms, trunk: [east, west], set: {capacity: 10000kbps}, for: 2400ms}
  - {at: 9300ms, trunk: [east, west], set: {capacity: 2000kbps}, for: 3000ms}
  - {at: 12300ms, trunk: [east, west], set: {capacity: 5000kbps}, for: 1600ms}
  - {at: 13900ms, trunk: [east, west], set: {capacity: 1200kbps}, for: 2500ms}
  - {at: 16400ms, trunk: [east, west], set: {capacity: 10000kbps}, for: 2200ms}
  - {at: 18600ms, trunk: [east, west], set: {capacity: 1200kbps}, for: 2900ms}
  - {at: 21500ms, trunk: [east, west], set: {capacity: 10000kbps}, for: 2400ms}
  - {at: 23900ms, trunk: [east, west], set: {capacity: 3000kbps}, for: 1700ms}
  - {at: 25600ms, trunk: [east, west], set: {capacity: 10000kbps}, for: 1300ms}
  - {at: 26900ms, trunk: [east, west], set: {capacity: 1200kbps}, for: 1000ms}
  - {at: 27900ms, trunk: [east, west], set: {capacity: 50000kbps}, for: 1000ms}
  - {at: 28900ms, trunk: [east, west], set: {capacity: 1200kbps}, for: 2700ms}
  - {at: 31600ms, trunk: [east, west], set: {capacity: 50000kbps}, for: 2200ms}
  - {at: 33800ms, trunk: [east, west], set: {capacity: 2000kbps}, for: 1600ms}
  - {at: 35400ms, trunk: [east, west], set: {capacity: 50000kbps}, for: 1000ms}
  - {at: 36400ms, trunk: [east, west], set: {capacity: 2000kbps}, for: 1700ms}
  - {at: 38100ms, trunk: [east, west], set: {capacity: 50000kbps}, for: 2500ms}
  - {at: 40600ms, trunk: [east, west], set: {capacity: 2000kbps}, for: 1700ms}
  - {at: 42300ms, trunk: [east, west], set: {capacity: 50000kbps}, for: 1700ms}
  - {at: 44000ms, trunk: [east, west], set: {capacity: 2000kbps}, for: 1700ms}
  - {at: 45700ms, trunk: [east, west], set: {capacity: 5000kbps}, for: 1900ms}
  - {at: 47600ms, trunk: [east, west], set: {capacity: 3000kbps}, for: 2300ms}
  - {at: 49900ms, trunk: [east, west], set: {capacity: 5000kbps}, for: 3000ms}
  - {at: 52900ms, trunk: [east, west], set: {capacity: 3000kbps}, for: 1500ms}
  - {at: 54400ms, trunk: [east, west], set: {capacity: 5000kbps}, for: 1900ms}
  - {at: 56300ms, trunk: [east, west], set: {capacity: 3000kbps}, for: 2000ms}
  - {at: 58300ms, trunk: [east, west], set: {capacity: 10000kbps}, for: 2600ms}
  - {at: 60900ms, trunk: [east, west], set: {capacity: 3000kbps}, for: 2600ms}
