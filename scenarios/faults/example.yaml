# The example of docs/lab.md: one fault of each kind.
name: example
seed: 1
duration: 60s

regions: {east: 3, west: 2}
lan: {delay: 0ms, loss: 0%}
relay: {max_attendees: 0}

trunk_defaults: {capacity: 400Mbps}
trunks:
  - between: [east, west]
    capacity: 400Mbps
    delay: 30ms
    jitter: 0ms
    loss: 0%
    burst: 1
    reorder: 0%
    duplicate: 0%
    queue: 50ms

meetings:
  - name: all-hands
    copies: 1
    attendees: {east: 300, west: 200}
    relay_skew: 0
    join_over: 10s
    attendee_turnover: 0%
    senders: {east: 4, west: 2}
    sender_turnover: never
    media:
      layers: [150kbps, 500kbps, 1500kbps]
      fps: [15, 30, 30]
      frame_variation: 30%
      keyframe_ratio: 6
      keyframe_every: never
    speaker: {every: 2s, skew: 1.0}
    views:
      - share: 100%
        mode: explicit
        stage: high
        tiles: 8
        tile_layer: low
        tile_skew: 1.0
        page_every: never
        access: {}
        keyframe_requests: never
    sender_access: {}

events:
  - {at: 10s, crash: east-1, restart_after: 5s, disk: kept}
  - {at: 20s, pause: west-2, for: 4s}
  - {at: 25s, isolate: east-2, for: 5s}
  - {at: 32s, partition: [[east-1], [east-2, east-3]], one_way: false, for: 5s}
  - {at: 40s, trunk: [east, west], set: {capacity: 12Mbps}, for: 8s}
  - {at: 50s, drain: west-1, restart_after: 2s}
