# Live over HTTPS

**Media goes on the session's own WebSocket, as the same RTP, and the tunnel measures its own line.**

## The problem

Behind a proxy that inspects TLS, Join failed after 9 s. TURN over TLS does not pass one, since it is not HTTP. Firefox with WebRTC off was refused outright.
The recording's player did pass, but 17 s behind, and without questions or polls.

## Choices

| Question | Chosen | Not chosen, and why (reasoned, not built) |
|---|---|---|
| What is sent | The edge's RTP in the clear, through one more `Link`. Slots, views, marks and lip sync need no second version. | Pieces of a recording need a second player. Whole frames need a second writer beside `fanout`. |
| On which socket | The session's. A spare connection then fails over with no handshake, and no path can be cut alone. | A second WebSocket needs its own token, and must reach the same relay through a balancer. |
| When media starts | At the client's first check, one round trip after the answer | At the answer. Of two resumes the relays keep the one whose media comes up, so a stale join would win. |
| When to fall back | After 0.8 s and three round trips with no answer to ICE, or twice that with no DTLS. Once WebRTC has worked, after three blocked connections. | After TCP and TURN have failed, which takes 20 s behind a proxy. Senders still do that. |
| Where sound is played | Web Audio into a track, and so the same audio elements, volume and device | Straight to the speakers, which would need all of those again |

## Measuring the line

A proxy takes megabytes before TCP pushes back, so the kernel's backlog says nothing. Three designs were built. The line was 250 to 1,400 kbps behind a proxy that holds everything.

1. **The client sends transport-wide feedback.** All packets of a message arrive at once, so the estimator took a probe for proof of a wide line. It sent 270 kB into 250 kbps, which is 8 s.
   With one packet a message it behaved. But a proxy joins packets into TLS records again.
2. **The relay makes that feedback up,** spacing packets by the rate of whole messages (b58ccfab). That passed the same test, once a stale rate no longer passed for cross traffic.
   With 1% loss, a stall's release still looked like a wide line, and a 1 MB train followed: 6 s of queue. Two of 6 seeds of `scenarios/https.yaml` broke promises.
3. **A meter and a window of its own** (`webrtc/tunnel/meter.go`). It trusts only that so many bytes were sent at one time, and had come by another. No batching or stall can raise that rate.

Each row adds to the one before. The queue is that of the scenario's 1,400 kbps phones, in the simulator.

| Step | Seeds that broke a promise | Queue p99, ms |
|---|---|---|
| First version | 12 of 12 | 1,298 |
| What a stall releases earns no rate | 2 of 9 | 626 |
| A window from 24 kB, for a round trip and 300 ms, with bursts of a quarter of it | 2 of 15 | 361 |
| A span that is mostly one silence is no measurement | 1 of 24 | 299 |
| Nothing is proved just after the least delay falls, and an empty message renews that | 1 of 36 | 289 |

The last one had three stalls in 0.8 s, which hid a full line. `surelyFull` then went from 800 to 500 ms.
The wrong guess was that reusing the estimator is the narrow seam. It reads loss and spacing, and a stream has neither.

## Figures

All are from a busy machine, on three cores.

| What | Result | Method |
|---|---|---|
| Join to the first picture | 1.2 to 2.3 s, and 2.9 s once | Chromium behind a proxy that ends TLS, on loopback. One run used mitmproxy. |
| Camera to canvas | p50 213 ms and p99 225, against 83 and 100 over WebRTC | A clock in the picture, through mitmproxy, for 10 s. Firefox with no proxy had 130 and 161 at p50. |
| Sound against picture | From 29 ms early to 44 ms late | `lips_test.go`, with either 200 ms late at the sender. It reads the track, not a loudspeaker. |
| Sound in Firefox | No silent 5 ms in 5 s, before and after a crash | Recorded from a null sink |
| No picture, if the viewer's relay is killed, paused or drained | 767, 948 and 139 ms | One run of `TestPicturesComeBackWhenARelayFails`, with its viewer on HTTPS |
| Viewers a core | 827 and 871 with TLS, and 1,084 without, against 987 to 1,096 over UDP | `one-relay.yaml` with 200 viewers and sound. The lab was patched for TLS. |

## What a second tester found

| Fault | Fix |
|---|---|
| A viewer whose handshake was only slow, or whose media was cut for a while, stayed on HTTPS for good. | It tries WebRTC again after 20 s, 160 s and 20 min, or up to twice those. A stall of its line no longer counts against a handshake. |
| A speaker whose devices opened just after Join was hurried as a viewer, and lost a good handshake. | A track ends the hurry. |
| Binary messages had no limit. A flood of checks took 10 MB of the relay in 3 s, and shares its shard's mailbox with others. | Over 500 packets a second close the connection. |
| The scripted browser answered only once its ICE was done, so the test of a slow handshake could not fail. | It connects in the background. |

In Chromium a trial stopped the picture for 0.5 s, and one that failed for 1.4 s, in one run each. So a viewer whose ICE was never answered makes none: that is everybody behind a proxy.
Behind a proxy that ends TLS, with two of five relays of the last release, pictures were back 0.5 s after a kill, and 0.9 s after the page had stood still for 4 or 20 s. The relay grew by 12 kB in the 4 s.
Most page tests were run once with every viewer on HTTPS. `scenarios/https.yaml` kept every promise in one run on real processes.

## Left open

- `harborline-https.yaml` has run only in the simulator, at 2% of its audience, on three seeds.
- Each lost packet stalls everything for 200 ms. At 0.3% loss the lab, which has no playout delay, counts 22 to 24% of the time as frozen, and a switch takes 1.8 s at p99.
- Such viewers take no part in [a shared line](../docs/congestion.md#a-shared-line), and use no office relay.
- That share follows from the lab's model, which has no fast retransmit: 0.3% of a few hundred packets a second is about one stall a second. No real lossy line was measured.
- A page that is short of CPU reports late, which passes for a thin line. One on loopback was taken for 380 kbps.
- A viewer whose ICE was never answered stays on HTTPS until it has something to send.
- [Higher layers can go on beside a frozen tile](bug-a-thin-line-on-https.md).
