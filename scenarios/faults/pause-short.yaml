# Pauses about as long as the failure timeout, of
# a gateway, the speaker's home, the relay that has just acknowledged, and the fullest relay.
duration: 34s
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
  - {at: 3s, pause: busiest-transit, for: 380ms}
  - {at: 7s, pause: speaker-home, for: 450ms}
  - {at: 11s, pause: last-ack, for: 600ms}
  - {at: 15s, pause: busiest, for: 900ms}
  - {at: 19s, pause: busiest-transit, for: 450ms}
  - {at: 23s, pause: speaker-home, for: 200ms}
  - {at: 27s, pause: last-ack, for: 420ms}
