# A recorded picture was dated late

A recording's stage went back by up to 1.9 s, and under faults its sound was up to 90 ms from its picture. To trace both, each recorder logged every sample's date beside the lab's time of capture.

## The picture

The first guess was a recorder's backlog. But healthy recorders made the same mistake at the same moment, in two of six runs of `faults/recorders.yaml`.
A keyframe had come between two turns of its speaker, with at most two frames after it. It was still in the cache when they took the floor again. The recorder began from it, as if it led up to the present, though the next picture was another keyframe.

The kind of fault is an old picture with a new date. `TestWhatComesLateIsNotDatedLate` has four ways to it, and each failed:

| Old pictures come from | Late by | Cure |
|---|---|---|
| A keyframe between two turns | 1.5 s | A picture from before the stage's last is taken only if a newer one needs it. |
| A parent's replay that breaks off, or catches up slowly | 0.9 s, 0.5 s | A layer's first pictures wait until it has come for 100 ms without catching up. Clocks follow every layer that arrives, and not only the stage's. |
| The sockets of a recorder that was paused | 5 s | What comes in a stall starts no clock. It is dated by what came before or after. |

Waiting to change the stage until the new source had a newer picture fell on paper. A far speaker's newest picture is always older than a near one's.

## The sound

Copies dated a sample by its arrival, and a far recorder's clock began a trunk's delay late. So two copies put one sample up to twice that delay apart, and a merge laid one's pictures beside the other's sound.
A replacement also took its clock from one answer, which a resend had put 152 ms off.

Now a date is the arrival less the path's delay from the source's home. Each answer bounds the oldest recorder's clock, and a recorder moves only if it is outside those bounds.
Pictures that fill a short hole keep their dates. Spacing them by sequence number put them 129 ms off before a keyframe.

| `recorders.yaml`, `--audience 0.4` | Runs | Sound from picture, p99 |
|---|---|---|
| Before | 6 | 14 to 45 ms |
| After | 7 | 7 to 18 ms |

The same trace showed 200 ms of a turn lacking, which had ended while the recorder still waited to take it. It now takes what it has when the floor moves on.
One overloaded run of the show lacked 280 ms, at the instant where another run of that seed had the first keyframe of a recorder beyond the cut. Such a keyframe could hide 500 ms to fill a freeze.
A recorder that cannot reach the recording's region now counts as cut off, and hides at most 150 ms. That this was the cause is inferred.
