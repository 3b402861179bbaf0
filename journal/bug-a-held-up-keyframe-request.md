# A keyframe request that was held up came within a second of the next

**What still happens.** If a keyframe request is held up and nothing shows that, the next can reach the sender within a second.

**Open** only where nothing shows the delay.

**Found by.** The outside check, in [three](seventh-check.md) [of its](ninth-check.md) [runs](tenth-check.md): requests 846 to 993 ms apart, mostly while its own process stalled. That had been put down to the check.

**How it showed.** It is real. With twelve real relays, we stopped the senders' process 14 times for 0.7 s.

| | Requests | Under 1 s after the last | Least gap |
|---|---|---|---|
| Before, with no stops | 136 | 0 | 1,079 ms |
| Before | 214 | 11 | 616 ms |
| After | 211 | 0 | 1,008 ms |

| Cause | Fix |
|---|---|
| The gate stayed shut for a second after the answer, but at most until 1.3 s after the request. So any delay of over 0.3 s broke the promise. | The limit is gone. It served nothing, since the late keyframe is itself in the caches. |
| A keyframe that the sender made by itself was taken for the answer, and the true one was ignored. | Each keyframe in the interval after it counts too. |
| An unanswered request was repeated into a stalled sender or line, and both came together. | The first silence of 0.3 s after a request keeps the gate shut, until a second after it ends. |

**What is left.** A request that is only late looks like one that was lost, and a lost one must be repeated. So two can come closer if the way down alone holds one for over a second, or if a sender that sends on and ignores requests has a line whose delay falls by over 80 ms.
So can a `keyframe` message that a blocked page or a starved relay holds for over 5 s, and the PLI that replaced it. One of 301 simulated clusters on 2 to 20% of their CPU had a message and a PLI together.

**Not built.** Asking always by message would give a receipt for each request, but only from senders that take messages, and it puts each change of speaker behind a page's main thread.

**Cost.** After a sender's stall, or a lost request to a screen at rest, the next request can be up to a second later.

**Tests.** `TestRequestsComeASecondApartThoughOneIsHeldUp` failed before. `TestRequestsComeASecondApartThoughNothingShowsThatOneIsHeldUp` is expected to fail.

## A line that stalls twice

[A run on many hosts](runs-on-many-hosts.md#what-was-not) had four early requests, just after a host's crowd was 0.8 s late. It kept no record, so we tried such stalls in the simulator.
Eight senders took turns for 30 s, and each way of their lines stalled by itself, about once a second.

| The senders' lines | Runs | Early requests |
|---|---|---|
| 10% loss, or stalls of up to 0.25 or 0.5 s | 20 each | 0 |
| Stalls of up to 0.8 s | 150 | 1, after 545 ms |
| Those, and 10% loss | 150 | 5, after 675 to 992 ms |

**The judge is right, and the relay is wrong.** In all six a PLI was held up for 0.5 to 0.8 s, and no keyframe had come when the relay repeated it, 1.3 s after sending it.
In two the sender was silent just then, but only the first silence after a request counts. In the other four its packets came, so the PLI looked lost.

Counting later silences would mend those two, and delay the repeat of each request that a stuttering line has really lost. It was not built. The expected failure has that case, as `two silences`.

## A layer that stands

On starved cores the outside check had five requests 0.82 to 0.98 s after the last. Each time the sender made no frame of that layer between the two, while its other packets came.
So no keyframe dated the first request, and no silence showed that it had been held up.

An unanswered request to a layer that has stood for 0.3 s is now repeated after 1.3 s, and not 1.08. That covers any hold-up of up to 0.3 s, and a longer one in such a sender is still open.
It costs a screen at rest 0.22 s after a lost request. `TestRequestsComeASecondApartThoughOneIsHeldUp` has the case, and failed before.
