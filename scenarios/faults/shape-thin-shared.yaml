# Twelve meetings share a trunk that holds their base layers about three times.
duration: 36s
regions: {east: 3, west: 3}
trunks:
  - {between: [east, west], capacity: 12Mbps, delay: 30ms, loss: 1%}
meetings:
  - name: small
    attendees: {east: 2, west: 4}
    senders: {east: 2}
    join_over: 3s
    copies: 12
    views:
      - {share: 100%, stage: high, tiles: 1}
events:
  - {at: 3s, within: 1s, crash: busiest-transit, restart_after: 3s}
  - {at: 11s, within: 1s, pause: speaker-home, for: 3s}
  - {at: 19s, within: 1s, isolate: busiest, for: 3s}
  - {at: 27s, within: 1s, drain: busiest-transit, restart_after: 2s}
