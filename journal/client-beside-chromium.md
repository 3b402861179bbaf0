# The lab's client beside Chromium

The lab's client was written to recover well, and so hid what browsers suffer. A slot whose first packet was lost started at once in the lab, and
1.1 s late in Chromium. A relay that ignored a late NACK cost the lab's client a keyframe request after 0.5 s, and Chromium one after 3 s.

## One client or two

The same receiver serves Go applications and the lab. It could have kept its quicker ways for applications, behind an option. Then the lab would test
a client that nobody runs, and applications would run one that the lab never tests. So there is one, and it copies Chromium. What helps a browser,
such as padding ahead of a slot's first packet, has to be done by the relay, and helps both.

## How they are compared

A test plays the relay to a real Chromium, with one slot for each kind of loss. `TestTheGoClientRecoversAsChromiumDoes` gives the same packets to the Go receiver, and compares it with a recording of that.
`go test ./internal/e2e/interop -run StillAsks -record` makes the recording anew.
The scripts never answer a request, so both get exactly the same input. The model came from libwebrtc's `NackRequester`, `VideoReceiveStream2`
and `PacketBuffer`. Chromium 156, over 4.6 s:

| | Before | Chromium | Now |
|---|---|---|---|
| Between NACKs for one packet | 1.25 round trips and 15 ms | 109 ms, at times 125 | 112 ms |
| A gap is given up | after 0.5 to 1.2 s | at a keyframe | at a keyframe |
| First keyframe request after a gap | when it is given up | 3.01 s after the last frame | 3.00 s |
| Packets asked for before the first seen | 4 to 32 at a time | none | none |
| Keyframe requests when the first packet is lost | after 0.5 s | 24, the first at the next whole frame | 24, likewise |
| H.264 after lost padding | plays on | stops | stops |
| Padding inside a frame, with nothing lost | plays on | stops | stops |
| Receiver reports on a slot with a gap | 5 | 39 | 39 |
| Transport-wide feedback on 40 kbps | 21 | 75 | every 60 ms |

Frames decoded were equal in every script.

## What reading the source got wrong

- The source says 100 ms between NACKs, on a 20 ms timer, which gave 100 ms here. Chromium's timers fire on a grid of about 16 ms.
- Chromium puts a receiver report ahead of every request, although the answer allows RTCP without one.
- Feedback was said to aim at 5% of the bitrate, and the client slowed it to 250 ms on a thin stream. That is 5% of the rate at which the browser may
  *send*. A viewer's is constant. So on exactly the lines where feedback matters, the lab had given relays too little.

A drain test had passed only because of that slow feedback: it kept the clients on the draining relay until a neighbour had said that it was being cut off.
The relay now waits for that by itself.

## What still differs

- After a move to another relay the Go client plays on from where it stood. A browser has a new decoder, and needs a keyframe.
- A browser that also sends learns the round trip, and repeats NACKs at that rate. The Go client never does.
- Routine receiver reports share the feedback's datagrams.
