# Under a quota of 23%, sound and pictures stopped for 15 s with no notice.
name: quota-of-23-percent
duration: 24s
regions: {a: 1}
meetings: [{name: m, attendees: {a: 8}, senders: {a: 9}, join_over: 500ms, audio: {}}]
events: [{at: 4s, throttle: all, to: 23%, for: 15s}]
