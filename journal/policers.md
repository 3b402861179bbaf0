# Policers, downloads and full trunks

## The problem

Behind a 1 Mbps policer, Chromium was frozen 94 to 100% of the time with no notice. Every loss detector asked the arrival times to
show a bottleneck, so that random loss would lower nobody, and a policer shows none. Beside a CUBIC download the estimate spiralled
to nothing: on the emulated link, at 4 Mbps with a 1 s queue, a base layer was shed 90% of the time. And a crash on a full trunk overflowed it.

## Loss: ask the link

| Option | Result |
|---|---|
| Fit a leaky bucket to the pattern of losses | Not built. For a smooth stream, random loss lies on the same line. |
| Slow down and see whether the loss ends | Not built. Loss in bursts often ends by chance. |
| **Losses raise a doubt, and a train settles it** | Kept. |

A link with no room drops a steady share of a train that is too fast for it, and random loss does not. The rate comes from the sending times of
the first and last loss, so jitter does not touch it. That replaced the tail-drop test, the collapse test, the flood test and three cases of the
overflow verdict. With those switched off, the emulated link's count of missed limits went from 240 to 237. It also replaced the spread-out trains for shallow queues.

A rebuild of the delay side was considered and not done. Switching its rules off one at a time:

| Without | Effect |
|---|---|
| A burst that a last mile cuts off | 19 of 1,200 thin seeds fail, against 10 |
| Faint signs in the spacing | 15 of 2,000 against 12, and 19 of 3,000 against 17. That is within the noise, and no short test fails. Kept |
| The surge rule | 16 of 3,000 against 17, and no more missed limits on the emulated link in 20 seeds. Deleted |
| The ramp, the spacing verdict, the sum over large packets, soundings | A short test fails for each |

So the package grew by about 500 lines, and its delay side is still a set of rules and not one controller.

### What failed

- A policer's saved tokens made every ordinary train prove hundreds of Mbps. Hence the head, sized by the most room that the bucket can have.
- Three tails in a row got through on real processes, because the estimate was 25% low and so was the room. The last head now covers a deep bucket whatever the sum says.
- A tail at ten times the capacity left two holes, too few to count. The same doubt came back every second.
- A real relay that wakes late sent a tail in one or two bursts, which left too few holes, and the link was cleared. Tails now leave in five parts at least, and three heads in a row that are cut off are believed.
- Standby links took the active link's traffic for their own limit. They no longer check.
- With four runs of loss as the only threshold, a 2 Mbps stream at 1% raised a doubt about every 12 s, and each held media for 75 ms.
- Telling a shallow queue from a policer by a small head alone released real policers. The tail must have waited too, and nearly as long as the head, or jitter passes for a queue.

### One check for every doubt

Faint signs in the delays had a train and a reading of their own. On a 300 kbps trunk that took one or two packets for a rate, 164 kbps, and shed the only base layer for 3 s.
They now use the same train as loss. In 3,000 thin seeds 17 failed against 14 before, which is within the noise, and one reading is gone.

### Against the old estimator

300 drawn last miles of each kind. Neither estimator was fitted to the first four; the download's share was chosen on these lines. Pion's GCC was not run as a yardstick.

| Line | Base layer shed, old; new | Lines that overflow, old; new | Padding, old; new |
|---|---|---|---|
| Plain, outages, stalls | 0; 0 | 0; 0 | 1.3%; 1.4% |
| Policer | 0; 0 | 20%; 0.3% | 0.7%; 4.7% |
| Download | 69%; 5% | 34%; 63% | 0.8%; 1.9% |

The old one overflowed less beside a download because it mostly sent nothing.

## The round trip before anybody knows

A 200 kB bucket empties about 1.5 s after a join, when `base_last` already counts. No estimator can act within the next 200 ms. In the simulator, with 60 such attendees:

| Step | What still overflowed |
|---|---|
| Detection alone | Tiles, which left behind the stage's frame |
| Base layers first in each visit | Tiles, after resends of the stage had taken the tokens: 17 of 200 single attendees |
| Those resends wait for the visit | A tile's keyframe of 7 packets: about 3 attendees in a run of `policers.yaml` |
| Tiles' keyframes spread over visits | Nothing in 150 runs |

On real processes 4 runs of 10 still broke, because in a crowd tiles leave only with every second frame. With tiles in every visit of the trial, 1 of 10 did, but that was luck: a later ten had 4, and the joins alone broke 11 of 40.
With all 300 attendees behind that bucket, a trial of 320 kB ran out for a tenth of them before a doubt was raised. At 448 kB ten runs had 24 breaches against 74.
We had guessed that false limits ended the trial, but they are rare, and going on with it under a limit doubled the breaches. The cause of the rest is not known.
Sending base layers first costs a send for each visit, so it lasts only for a new load's first few hundred kilobytes. It adds up to 100 ms to the gap of a client that moves at a drain.

On the trunk of `policers.yaml`, one way carries only base layers at the moment that the policer begins, and the next keyframe overflowed it seconds later. Probing all the time
would cost 16% on a 5 Mbps trunk. The other way has found the policer by then, so it says so. When both ways are nearly within the rate, the first keyframe still overflows:
5 of 100 runs of a smaller copy of that scenario.

## A download

Backing off behind somebody else's queue gains nothing, and each lower rate is then measured as the capacity. But packets that leave together arrive
spaced by the whole line. Giving base layers a share of that rate took the shed share from a median of 90% to 0. Base layers alone cannot break `base_last`, so
a wrong floor is cheap. Our first version trusted a rate from before the queue, and kept all base layers through a real squeeze.
We began with half, which suited the five lines of our test. On 300 drawn lines it still shed a base layer 22% of the time, and three quarters of an averaged rate gave 5%.
Sending only base layers while crowded hardly reduced their losses (61% of lines against 63%), so it was dropped.
In Chromium, with half, beside a real download, the longest gap was 1.2 s and 12% of the time was frozen.

## A full trunk

We guessed that the new link was at fault, and paced it at 1.1 times its load. Two of four seeds still broke: the links that survive get the replays too.
Pacing by load also failed, probably because a fault inflates the measured load for a moment. Every loaded trunk is now paced at the rate that
one 300 kB train proved, and the next link inherits that rate or the limit. At a tenth of the size, 7 of 16 seeds broke before and 0 of 24 after.

In the simulator's all-hands at 2% of its audience, seeds 1 to 3 had a switch excess p99 of 92, 114 and 91 ms before this work and 92, 97 and 90 after. Trunk overhead went from
1.196 to 1.197, and frozen seconds from 3.4, 4.8 and 4.2 to 3.6, 5.6 and 4.3. Other changes landed between the two.

## Thin lines

- Under 30 ms of jitter, the last windows of a draining queue measured 845 kbps of 1,100, and no 30 ms train could prove more. A link that keeps up no longer lowers the
  estimate, and trains are longer while a base layer is shed. With neither, 4 of 300 attendees lacked a tile for over 3 s; with both, none.
- Sparing the base layers while the queue of a join drains kept that queue a second long for four seconds: 7 of 600 attendees stood still for 3 s, against 3.
- On a 300 kbps trunk, parity for a keyframe held up the base layer that it protected. Giving it up took 22 failures in 2,000 thin seeds to 14.
  Repairs for the squeeze's own losses then starved it, and so did a check every second. In 448 runs of 14 scenarios that had failed, 55 fail now, 68 if stale repairs are kept, and 74 if such losses are not excused.
  Letting base packets wait longer than 700 ms changed nothing.
