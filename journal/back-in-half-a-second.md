# A dead relay's clients, back in half a second

**Problem.** A displaced client spent six round trips on its next relay, and then often waited a second for a keyframe.

## Where a browser's time went

Chromium, on a line with a round trip of 50 ms and real TCP, took 500 ms as a viewer and 640 ms as a sender. A trace of each step:

| Step | Viewer, ms | What we did |
|---|---|---|
| The reset arrives | 40 | |
| The dial | 115 | A spare WebSocket, dialled while all is well |
| A new connection and its offer | 50 | Nothing. One made beforehand would sit idle in every page. |
| The join and its answer | 120, and 170 for a sender | Deflated, 60 |
| ICE, then DTLS | 55 and 110 | Nothing. As the DTLS client the relay would save a sender one round trip, and a viewer none. |

The join was a surprise. The offer has 23 to 29 KB and the answer up to 20 KB, and TCP sends 14 KB in its first round trip. The lab's model of a line has no slow start, so it had never shown.
Deflated, the join has 2 KB.

| Longest gap in the picture, ms | Before, eight kills | After, seven kills |
|---|---|---|
| The viewer's relay | 488 to 629, median 509 | 311 to 382, median 329 |
| The speaker's relay | 601 to 701, median 640 | 399 to 483, median 433 |

A kill within a few seconds of a join or of new shares finds no spare yet, and costs the viewer 400 to 470 ms.

We had rejected a spare because it doubles a relay's sockets. An idle one costs a descriptor and a message every 20 s, and it takes the dials out of the moment of the crash. A whole second session for senders,
with DTLS, would save three more round trips of a good line, about 30 ms. It needs two live connections for one session, so it was not built.

A spare whose relay has hung unseen is joined in vain, which costs about a second. A ping first would cost everybody a round trip, so only a silent home leads to one.

## The keyframe

In the simulator: 12 relays, 130 attendees, a third of them on slower lines, and the speaker's relay killed twice a run. Half of the displaced resume with their token alone. The figures are
of displaced streams that froze, in ms, as the median and the worst of eight seeds. Other changes to the relay landed between the rows, except the second and third.

| | p50 | p99 |
|---|---|---|
| Before | 539, 1,136 | 1,452, 1,617 |
| With the spare | 312, 1,044 | 1,322, 1,526 |
| And no keyframe is asked for in a resume's first 100 ms | 294, 686 | 1,063, 1,260 |
| And a sender says when it was last asked | 294, 602 | 958, 1,132 |

The client on the best line used to ask for a keyframe at once. Those who came 50 ms later could not use it, since they might have had it from their old relay, and waited a second for the next.
The hold costs little, because the handshake takes about as long.

What remains is a stream with no mark whose sender somebody has just asked. It may not be sent the cached keyframe again, and the sender may not be asked again for a second.

**Continuing from the cache in a browser** cannot be done: a new connection has a new decoder, which needs a keyframe, and the cached one would be a second copy. Keeping the decoder needs an ICE restart and
a slot's counters from the dead relay. A browser does not say when it was last asked either, since its statistics cannot prove that no request came after they were read.
