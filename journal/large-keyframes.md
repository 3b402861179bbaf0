# Large keyframes

**Problem.** In `scenarios/slides.yaml` a keyframe is 80 to 320 kB, and home viewers were frozen 5% of the time. We logged each request, keyframe and gap in the simulator.

- Three fifths of the stage's gaps were at neither a switch nor the crash. Newcomers and clients that moved asked for a keyframe every one to two seconds, and each went to everybody.
- The pacer was not at fault: it sent them at 18 to 19 Mbps on lines of 20. The gap is a frame's 67 ms, up to 64 on the sender's line, up to 128 on the viewer's, and any repair. A relay sends only whole frames, so those add up.
- A new speaker's gate was open at every switch that we traced. We had guessed that newcomers kept it shut.

**Decision.** From 32 people on, a slot asks for a keyframe of over 64 kB only when the last would have been paid off at 250 kbps, or after 6 s. Meanwhile it plays the base layer, and is told so.
Every relay has seen the last keyframe, so the rule is the edge's, and no message changed. A client's own request is answered on the base layer, unless it keeps asking and loses nothing.

| Run | Build | Stage share | Asked-layer share | Switch excess p99, office; home | Frozen share p50, office; home |
|---|---|---|---|---|---|
| Targets | | 0.98 | 0.985 | 400; 400 | 0.3%; 1% |
| Simulated, a tenth of the audience, seeds 1 to 4 | Before | 0.957 to 0.969 | 0.980 to 0.987 | up to 752; 1,004 | 0.1 to 0.3%; 1.8 to 2.6% |
| | After | 0.967 to 0.978 | 0.984 to 0.989 | up to 146; 290 | 0.1 to 0.4%; 0.9 to 1.7% |
| Simulated, 0.35 of it, no faults, seed 5 | Before | 0.970 | 0.980 | 161; 301 | 0.6%; 2.6% |
| | After | 0.987 | 0.986 | 240; 331 | 0.2%; 1.2% |
| Real, a quarter of it, seed 7, four cores of a full machine | fc06ac9b | 0.941 | 0.966 | 578; 582 | 1.6%; 4.9% |
| | After | 0.946 | 0.977 | 304; 432 | 0.9%; 3.5% |

None of these broke a promise. One slow switch sets a p99: a draft had 1,388 ms on seed 3. The last row also has the congestion changes of the same release.

**Cost.** A newcomer sees the base layer for up to 6 s. A viewer that loses a keyframe is lowered, which the lab counts as a missed switch: 16 of 2,995 in the real run, against 3.

## Not chosen

| Option | Why not |
|---|---|
| A longer cache, replayed to each newcomer | Not built. It shows seconds of old slides, and sends megabytes into a line that has not been measured. |
| Spacing at the sender's gate | Not built. It would have to be told which requests are urgent, and viewers would not know to take the base layer. |
| The medium layer meanwhile | Not built. A screen has only two. |
| Spacing for clients that move | Not built. Their old relay plays on for only 1.6 s, so a move for balance would lower their picture. |

## Moves for balance

Clients that move then caused most extra keyframes: 11 of about 24 in one simulated run. A restarted relay filled for ten seconds, ever more slowly, and each second cost a keyframe. After that, ordinary leavers set off single moves.
A relay now begins to move clients only 2% and two people beyond its limit, and never slows to under half of its first pace. To keep that whole pace made 40% more needless moves in a rush through one link.

| Simulated, a tenth of the audience, four seeds that guided nothing | Stage share | Asked-layer share | Frozen share p50, office; home | Load spread at the end |
|---|---|---|---|---|
| Before | 0.971 | 0.988 | 0.1 to 0.2%; 1.2 to 1.8% | 1.07 to 1.10 |
| After | 0.976 | 0.991 | 0 to 0.3%; 0.6 to 1.3% | 1.08 to 1.10 |

## What is left

The stage share still misses 0.98. Offices have 0.99, homes 0.97, and viewers behind a policer of 6 Mbps 0.86, since nearly every keyframe freezes them.
The switch excess p99 is 113 to 649 ms in offices and 401 to 653 at home. The slowest that we read were whole regions behind a trunk that loses packets in bursts.
Sending a large frame on before it is whole would save the sender's line, about 40 ms of each gap.
