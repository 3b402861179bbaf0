# 250 senders of three layers, and one attendee: what it costs to take media in.
name: ingest
seed: 1
duration: 10s
regions: {local: 1}
meetings:
  - name: studio
    attendees: {local: 1}
    join_over: 1s
    senders: {local: 250}
    audio: {}
