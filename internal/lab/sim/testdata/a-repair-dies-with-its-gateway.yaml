# A gateway crashes just after its trunk has lost a packet, and a keyframe has just been made. One viewer keeps those coming.
name: a-repair-dies-with-its-gateway
seed: 1
regions: {ra: 1, rb: 2, rc: 1}
trunks:
  - {between: [ra, rb], delay: 5ms}
  - {between: [rb, rc], delay: 38ms, loss: 5%, burst: 2}
meetings:
  - name: main
    senders: {ra: 16}
    attendees: {rc: 1}
    join_over: 100ms
    speaker: {every: 20s}
    media: {layers: [150kbps, 250kbps], fps: [15, 15]}
    views:
      - {share: 100%, mode: explicit, stage: medium, tiles: 15, tile_layer: low, keyframe_requests: 1100ms}
events:
  - {at: 1500ms, within: 1s, crash: busiest-transit}
duration: 4s
