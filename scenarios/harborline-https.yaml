# harborline.yaml, with a tenth of the audience on HTTPS.
name: harborline-https
seed: 1
duration: 120s

regions:
  us-east: 6
  us-west: 6
  sa-east: 6
  eu-west: 6
  eu-central: 6
  ap-south: 6
  ap-southeast: 6
  ap-northeast: 6

trunk_defaults: {capacity: 400Mbps, jitter: 1ms, loss: 1%}
trunks:
  - {between: [us-west, us-east], delay: 32ms}
  - {between: [us-east, eu-west], delay: 38ms}
  - {between: [eu-west, eu-central], delay: 8ms}
  - {between: [us-east, eu-central], delay: 47ms}
  - {between: [us-east, sa-east], delay: 58ms, burst: 3}
  - {between: [us-west, sa-east], delay: 87ms}
  - {between: [eu-central, ap-south], delay: 60ms, burst: 3}
  - {between: [ap-south, ap-southeast], delay: 28ms, burst: 2}
  - {between: [ap-southeast, ap-northeast], delay: 35ms}
  - {between: [ap-northeast, us-west], delay: 50ms}

meetings:
  - name: all-hands
    attendees:
      us-east: 2700
      us-west: 1800
      sa-east: 700
      eu-west: 1700
      eu-central: 1600
      ap-south: 1500
      ap-southeast: 1000
      ap-northeast: 1000
    join_over: 20s
    attendee_turnover: 2%
    senders:
      us-east: 8
      us-west: 5
      sa-east: 2
      eu-west: 4
      eu-central: 4
      ap-south: 3
      ap-southeast: 2
      ap-northeast: 2
    sender_turnover: 30s
    sender_access: {capacity: 20Mbps, delay: 5ms}
    speaker: {every: 2s, skew: 1.0}
    views:
      # office
      - {share: 58%, mode: explicit, stage: high, tiles: 8, tile_layer: low, tile_skew: 1.0}
      # meeting-room screens
      - {share: 5%, mode: explicit, stage: high, tiles: 4, tile_layer: medium, tile_skew: 0, page_every: 30s}
      # home
      - share: 24%
        mode: explicit
        stage: high
        tiles: 8
        tile_layer: low
        tile_skew: 1.0
        access: {capacity: 25Mbps, delay: 12ms, jitter: 2ms, loss: 0.3%}
      # phones, which cannot carry what they ask for
      - share: 3%
        mode: explicit
        stage: high
        tiles: 3
        tile_layer: low
        tile_skew: 1.0
        access: {capacity: 1400kbps, delay: 30ms, jitter: 5ms, loss: 1%, queue: 150ms}
      # behind proxies, in offices and at home
      - {name: https-office, share: 7%, transport: https, stage: high, tiles: 8}
      - {name: https-home, share: 3%, transport: https, stage: high, tiles: 8, access: {capacity: 25Mbps, delay: 12ms, jitter: 2ms, loss: 0.3%}}

events:
  - {at: 30s, within: 2s, crash: busiest-transit, restart_after: 10s}
  - {at: 60s, trunk: [ap-northeast, us-west], set: {capacity: 6Mbps}, for: 10s}
  - {at: 90s, within: 2s, crash: speaker-home, restart_after: 10s, disk: empty}
