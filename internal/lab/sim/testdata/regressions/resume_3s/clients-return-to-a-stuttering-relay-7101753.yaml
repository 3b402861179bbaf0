# The sound relay counts as stranded, and one that has just woken from a long stop greets as if it were well, so clients go back to it.
name: clients-return-to-a-stuttering-relay
seed: 7101753
regions: {ra: 1, rb: 1}
lan: {delay: 2ms, loss: 0.2%}
meetings:
  - name: main
    copies: 1
    senders: {ra: 2}
    attendees: {rb: 2}
    join_over: 826ms
    speaker: {every: 2.403s}
    media: {layers: [150kbps, 250kbps, 500kbps], fps: [15, 15, 15]}
    attendee_turnover: 100%
    sender_access: {delay: 7ms, loss: 0%}
    views:
      - {share: 50%, mode: follow, stage: high, tiles: 1, tile_layer: low, access: {delay: 1ms, loss: 0.3%}}
      - {share: 50%, mode: follow, stage: medium, tiles: 1, tile_layer: low, page_every: 4.705s}
trunks:
  - {between: [ra, rb], delay: 54ms, loss: 0.3%, burst: 1, jitter: 2ms}
events:
  - {at: 1.852s, trunk: [ra, rb], set: {loss: 100%}, for: 386ms}
  - {at: 5.152s, stutter: busiest-transit, stop: 1.875s, run: 97ms, for: 6.654s}
duration: 15.623s
