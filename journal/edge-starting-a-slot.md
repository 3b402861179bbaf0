# Starting a slot: replay, wait, or stand in

A slot needs a keyframe, and the gate allows one a second. The rule is to replay from the cache whenever
that takes less time than the gate would, and otherwise to ask.

**Its cost.** Replayed frames are old, and the lab counts them. On one-relay.yaml, which is only 20 s long and
starts with 250 joins, stage delay is 5.5 ms at p50 but about 500 ms at p99. Joins take 88 to 99 ms at p50.
Never replaying would mend that p99 and make a join wait for the gate on each of nine slots; it was not built.

**Joins first took 380 to 600 ms.** The relay sends keyframes right behind its last DTLS flight, and the Go client
dropped them while its handshake goroutine finished. The client now holds them.

**Standing in.** The first version let the base layer stand in after 700 ms, checked at the next review.
Real runs with a squeezed trunk and the simulator broke `base_last` in three ways:

- 700 ms, a late review and a keyframe's round trip were more than a second. It is now 350 ms.
- A tile that is playing waits for a fresh keyframe, so that its picture does not jump back. A tile whose layer
  had been shed still counted as playing, and waited over a second with a usable keyframe in the cache.
- A slot that was on its target layer never looked at the base layer when that target paused. It now does, but
  only while base frames keep coming, or a still screen would lose its layer.

The base layer makes no frames on a relay that has had no keyframe of it, so the last remedy did nothing where all viewers had begun with a
higher layer. In seed 217836 a trunk brought only base packets for 1.5 s, and the slot stood still. The cascade sees those packets, so it now asks for the keyframe.
Asking from the edge would have cost a keyframe for every slot in every outage.

**The very first packet.** In seed 207841 a sender moved, and the first packet of its opening keyframe was lost. No gap showed that. The gate was shut for a
second, and then its request was lost too. A layer that begins in the middle of a frame now has the packets before it NACKed, and that keyframe left 2.1 s sooner.

**A late start hides a thin link.** A resume with no marks may wait a second for its stage's keyframe. Until then
a phone's link looks fine, and it is found only by overflowing base packets. So for 600 ms padding makes up the
view's rate. On virtual time, 32 packets overflowed after the first second without that, and none with it. The one
pair of real runs was void (the machine was overloaded) and settled nothing.
