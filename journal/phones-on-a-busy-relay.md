# Phones on a busy relay

**Problem.** In the full all-hands, phones on 1.4 Mbps played 0.96 of the base layers that fit, and no speed figure counts under 0.99. The simulator gave 0.984 to 0.995.

We logged each frame, resend and probe of every phone, and sorted the freezes by what had come before them. Nine relays with 260 viewers each, on six cores, gave 0.979 and 0.987.
The estimate was not at fault: it stood within 2% of the line. Nearly all freezes lasted 200 to 260 ms.

| Cause | Change | Gain by itself |
|---|---|---|
| At a change of speaker a shard is 70 to 130 ms late. A wide line makes up for that at once. A thin one has stood idle, and then sends its backlog at its own rate. A relay that was a little short also made its frames wait for company. | Limited links get up to a third of each batch first, and wait for no company until layers are given up. | 0.979 to 0.989, one real run each |
| A backlog of over 150 ms passed for a late relay, so tiles went first and starved the stage's keyframe. | A link that is flushed on time is never late. | 0.987 to 0.992, simulated |
| A large meeting renews each base keyframe every second, so a phone gets three. One takes 50 ms, comes 20 to 60 ms late from the trunks, and needs a repair of 85 ms one time in 14. | While keyframes are frequent, a base layer's other frames wait as long as one takes. | 0.992 to 0.996, simulated, after the one above |

The simulated figures are means of six seeds with 100 phones, relays that act as if busy, and renewal forced on.

**Cost.** The last change delays base layers on limited links by up to 60 ms: the tiles' median delay excess rose from 27 to 68 ms. It makes no frame come sooner.
It only evens their spacing, which a browser's jitter buffer would otherwise do.

## Tried, and not kept

| Idea | Result |
|---|---|
| Resends 15 ms ahead of the pacer | No gain |
| Probes wait for a backlog to clear | 0.0004 more, but a widened line came back later |
| A wait of up to 100 ms, across two frames | No gain on 750 kbps |
| The same wait for a stage's higher layer | About 0.001 more, for 30 ms of the speaker's delay |

**Wrong guess.** We took the late keyframes for repairs on the trunks. They are as late with no loss: it is [the silence before each base packet](bug-policer-begins-unseen.md), which we left alone.
