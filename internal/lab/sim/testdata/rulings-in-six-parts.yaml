# Six regions take rulings apart, so that some conditional write meets a rival that it has not seen.
seed: 5
duration: 40s
regions: {a: 3, b: 3, c: 3, d: 3, e: 3, f: 3}
trunk_defaults: {delay: 20ms}
trunks: [{between: [a, b]}, {between: [b, c]}, {between: [c, d]}, {between: [d, e]}, {between: [e, f]}]
meetings:
  - name: main
    senders: {a: 1}
    attendees: {a: 2}
    join_over: 1s
    media: {layers: [150kbps, 250kbps, 500kbps], fps: [15, 15, 15]}
events:
  - {at: 1s, partition: [[a], [b], [c], [d], [e], [f]], for: 39s}
