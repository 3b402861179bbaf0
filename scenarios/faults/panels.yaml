# Panels of four out of twelve senders, one straight after another, while a recorder and then the speaker's home crash.
name: panels
duration: 50s
regions: {east: 3, west: 2, asia: 2}

trunk_defaults: {capacity: 100Mbps, jitter: 1ms, loss: 1%}
trunks:
  - {between: [east, west], delay: 38ms}
  - {between: [west, asia], delay: 60ms}

meetings:
  - name: all-hands
    attendees: {east: 24, west: 12, asia: 12}
    join_over: 3s
    senders: {east: 5, west: 4, asia: 3}
    sender_turnover: 12s
    sender_access: {capacity: 20Mbps, delay: 5ms}
    audio: {murmur: 5%}
    record: true
    panels: [{at: 5s, for: 7s}, {at: 12s, for: 12s}, {at: 30s, for: 14s}]
    views:
      - {name: office, share: 70%, tiles: 4, tile_layer: medium}
      - {name: home, share: 30%, mode: follow, tiles: 4, access: {capacity: 25Mbps, delay: 12ms, jitter: 2ms, loss: 0.3%}}

events:
  - {at: 16s, within: 2s, crash: recorder, restart_after: 6s, disk: empty}
  - {at: 35s, within: 2s, crash: speaker-home, restart_after: 5s}
