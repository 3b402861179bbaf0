# global-sound.yaml on a bad day: zones, 300 offices, an audience that takes part, a recording, slow relays, a crash and a silent zone.
# A host holds about 1,000 attendees and a relay of each zone, so give --audience and --relays the same share.
name: global-bad-day
seed: 1
duration: 80s
zones: 3

regions:
  us-east: 30
  us-central: 21
  us-west: 27
  ca-east: 15
  sa-east: 15
  eu-west: 27
  eu-central: 30
  eu-north: 15
  eu-south: 15
  af-south: 12
  me-central: 12
  ap-south: 27
  ap-southeast: 18
  ap-east: 18
  ap-northeast: 24
  au-east: 12

lan: {real: true}
trunk_defaults: {capacity: 400Mbps, jitter: 1ms, loss: 1%}
trunks:
  - {between: [us-west, us-central], delay: 20ms}
  - {between: [us-central, us-east], delay: 14ms}
  - {between: [us-central, ca-east], delay: 15ms}
  - {between: [us-east, ca-east], delay: 8ms}
  - {between: [us-east, sa-east], delay: 58ms, burst: 3}
  - {between: [us-west, sa-east], delay: 87ms}
  - {between: [us-east, eu-west], delay: 38ms}
  - {between: [ca-east, eu-north], delay: 52ms}
  - {between: [eu-west, eu-central], delay: 8ms}
  - {between: [eu-central, eu-north], delay: 11ms}
  - {between: [eu-central, eu-south], delay: 6ms}
  - {between: [eu-west, af-south], delay: 75ms, burst: 3}
  - {between: [af-south, me-central], delay: 55ms}
  - {between: [eu-south, me-central], delay: 50ms}
  - {between: [me-central, ap-south], delay: 15ms}
  - {between: [ap-south, ap-southeast], delay: 28ms, burst: 2}
  - {between: [ap-southeast, ap-east], delay: 18ms}
  - {between: [ap-east, ap-northeast], delay: 24ms}
  - {between: [ap-northeast, us-west], delay: 50ms}
  - {between: [ap-southeast, au-east], delay: 46ms}
  - {between: [au-east, us-west], delay: 70ms}

offices:
  - {name: us-east-branch, copies: 10, region: us-east, relays: 1, line: {capacity: 50Mbps, delay: 9ms, loss: 0.1%, queue: 80ms}}
  - {name: us-east-shop, copies: 20, region: us-east, line: {capacity: 25Mbps, delay: 12ms, queue: 100ms}}
  - {name: us-central-branch, copies: 10, region: us-central, relays: 1, line: {capacity: 50Mbps, delay: 9ms, loss: 0.1%, queue: 80ms}}
  - {name: us-central-shop, copies: 20, region: us-central, line: {capacity: 25Mbps, delay: 12ms, queue: 100ms}}
  - {name: us-west-branch, copies: 10, region: us-west, relays: 1, line: {capacity: 50Mbps, delay: 9ms, loss: 0.1%, queue: 80ms}}
  - {name: us-west-shop, copies: 20, region: us-west, line: {capacity: 25Mbps, delay: 12ms, queue: 100ms}}
  - {name: sa-east-branch, copies: 10, region: sa-east, relays: 1, line: {capacity: 50Mbps, delay: 9ms, loss: 0.1%, queue: 80ms}}
  - {name: sa-east-shop, copies: 20, region: sa-east, line: {capacity: 25Mbps, delay: 12ms, queue: 100ms}}
  - {name: eu-west-branch, copies: 10, region: eu-west, relays: 1, line: {capacity: 50Mbps, delay: 9ms, loss: 0.1%, queue: 80ms}}
  - {name: eu-west-shop, copies: 20, region: eu-west, line: {capacity: 25Mbps, delay: 12ms, queue: 100ms}}
  - {name: eu-central-branch, copies: 10, region: eu-central, relays: 1, line: {capacity: 50Mbps, delay: 9ms, loss: 0.1%, queue: 80ms}}
  - {name: eu-central-shop, copies: 20, region: eu-central, line: {capacity: 25Mbps, delay: 12ms, queue: 100ms}}
  - {name: af-south-branch, copies: 10, region: af-south, relays: 1, line: {capacity: 50Mbps, delay: 9ms, loss: 0.1%, queue: 80ms}}
  - {name: af-south-shop, copies: 20, region: af-south, line: {capacity: 25Mbps, delay: 12ms, queue: 100ms}}
  - {name: ap-south-branch, copies: 10, region: ap-south, relays: 1, line: {capacity: 50Mbps, delay: 9ms, loss: 0.1%, queue: 80ms}}
  - {name: ap-south-shop, copies: 20, region: ap-south, line: {capacity: 25Mbps, delay: 12ms, queue: 100ms}}
  - {name: ap-southeast-branch, copies: 10, region: ap-southeast, relays: 1, line: {capacity: 50Mbps, delay: 9ms, loss: 0.1%, queue: 80ms}}
  - {name: ap-southeast-shop, copies: 20, region: ap-southeast, line: {capacity: 25Mbps, delay: 12ms, queue: 100ms}}
  - {name: ap-northeast-branch, copies: 10, region: ap-northeast, relays: 1, line: {capacity: 50Mbps, delay: 9ms, loss: 0.1%, queue: 80ms}}
  - {name: ap-northeast-shop, copies: 20, region: ap-northeast, line: {capacity: 25Mbps, delay: 12ms, queue: 100ms}}

meetings:
  - name: all-hands
    attendees:
      us-east: 8360
      us-central: 6360
      us-west: 7360
      ca-east: 5000
      sa-east: 4360
      eu-west: 7360
      eu-central: 7360
      eu-north: 5000
      eu-south: 5000
      af-south: 3360
      me-central: 4000
      ap-south: 8360
      ap-southeast: 5360
      ap-east: 6000
      ap-northeast: 6360
      au-east: 4000
      us-east-branch: 40
      us-east-shop: 12
      us-central-branch: 40
      us-central-shop: 12
      us-west-branch: 40
      us-west-shop: 12
      sa-east-branch: 40
      sa-east-shop: 12
      eu-west-branch: 40
      eu-west-shop: 12
      eu-central-branch: 40
      eu-central-shop: 12
      af-south-branch: 40
      af-south-shop: 12
      ap-south-branch: 40
      ap-south-shop: 12
      ap-southeast-branch: 40
      ap-southeast-shop: 12
      ap-northeast-branch: 40
      ap-northeast-shop: 12
    join_over: 30s
    attendee_turnover: 2%
    senders: {us-east: 7, us-west: 5, sa-east: 2, eu-west: 4, eu-central: 3, af-south: 1, ap-south: 3, ap-east: 2, ap-northeast: 2, au-east: 1}
    sender_turnover: 30s
    sender_access: {capacity: 20Mbps, delay: 5ms}
    audio: {murmur: 5%}
    speaker: {every: 2s, skew: 1.0}
    activity: {questions: 2, upvotes: 200, chat: 10, reactions: 1000, captions: 2}
    record: true
    views:
      - {share: 35%, mode: explicit, stage: high, tiles: 8, tile_layer: low, tile_skew: 1.0}
      - {share: 35%, mode: follow, stage: high, tiles: 4, tile_layer: low, tile_skew: 1.0}
      - share: 30%
        mode: follow
        stage: high
        tiles: 4
        tile_layer: low
        tile_skew: 1.0
        access: {capacity: 25Mbps, delay: 12ms, jitter: 2ms, loss: 0.3%}
  - name: atlantic
    copies: 50
    attendees: {us-east: 20, eu-west: 20}
    join_over: 30s
    senders: {us-east: 2, eu-west: 1}
    audio: {murmur: 5%}
    speaker: {every: 5s, skew: 0}
    views:
      - {share: 100%, mode: follow, stage: high, tiles: 2, tile_layer: low}
  - name: pacific
    copies: 50
    attendees: {us-west: 20, ap-northeast: 20}
    join_over: 30s
    senders: {us-west: 1, ap-northeast: 1}
    audio: {murmur: 5%}
    speaker: {every: 5s, skew: 0}
    views:
      - {share: 100%, mode: follow, stage: high, tiles: 1, tile_layer: low}
  - name: local-team
    copies: 100
    attendees: {eu-central: 20}
    join_over: 30s
    senders: {eu-central: 2}
    audio: {murmur: 5%}
    speaker: {every: 5s, skew: 0}
    views:
      - {share: 100%, mode: follow, stage: high, tiles: 1, tile_layer: low}

events:
  - {at: 12s, within: 2s, throttle: 5%, to: 35%, for: 10s}
  - {at: 34s, within: 2s, crash: speaker-home, restart_after: 8s, disk: empty}
  # A smallest region, since some of its displaced viewers take their media from other hosts.
  - {at: 55s, within: 2s, crash: af-south/zone-b, silent: true, restart_after: 12s}
