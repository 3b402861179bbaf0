# Shared lines

**Problem.** 80 viewers behind one line of 40 Mbps offered it 86, lost 55% of their sound, and had a stage for 0.12 of the time (`scenarios/shared-line.yaml`, simulated).
Each took the others' traffic for loss and probed, and each probe proved the same room. Padding alone was 30 Mbps.

Unless it says otherwise, each figure here is one simulated run. [The page of earlier measurements](earlier-measurements.md#shared-lines) has the final ones.

## Who decides

| Option | Why not, or why |
|---|---|
| Each viewer, with one more rule | Tried in a prototype. It broke seven tests of the estimator, since one viewer cannot tell neighbours from random loss. |
| Each shard, with a ration for each viewer | That prototype passed the main case, but used 70% of the line, got 74% of sound through 20 Mbps, and cut base layers on separate lossy lines from 95% to 28%. A shop of 12 on four relays also has too few viewers in any shard. |
| Every relay, from the same sums | Not built. Their rates would drift apart with each lost datagram, and with them the order of sound, stages and tiles. |
| **One relay of the region, from everybody's sums** | Chosen. Every report repeats the newest decision, so there is no election and nothing to save. |
| One relay of the cluster | Not built. Every alarm would cross every trunk. Two regions on one policer got 99.8% of sound and used 93% of it anyway, on real processes. |

A mean rate under the capacity is not enough. One base frame for 80 viewers is 22 ms of that line, and one keyframe 165 ms. So the viewers queue for one pacer, and the queue stays in the relay.

## Telling one line from many

Sending less ends the losses on separate policers too, so that test alone proves nothing. With only "most are lowered and lose packets", sixteen separate lines at one address fared like this:

| Frozen seconds of 280 | Never rationed | First try | With spaced packets, and pairs against the sum |
|---|---|---|---|
| Policers | 2.0 | 133 | 2.0 |
| Downloads | 1.8 | 122 | 1.8 |
| Policers with 10% random loss | 16.7 | 181 | 19 to 26 |

A packet that leaves long enough after the viewer's last always fits the viewer's own queue or policer. Only others' traffic or chance can lose it, and the test then tells those apart.
Separate downloads are others' traffic, but pairs of packets cross such lines at less than the sum that the address gets.

**Still wrong.** Where nearly all lines at an address have both a policer and 4% of loss in bursts, the test runs, and costs 2 to 15 frozen seconds. About one run in six then stays rationed.
A laxer test helped offices with several addresses, and did that more often. We kept the strict one.

## The stage at a change of speaker

| Stage share, with a change every 2 s | 40 Mbps | Beside a download | 20 Mbps |
|---|---|---|---|
| Stages before tiles, first come first served | 0.95 | 0.54 | 0.41 |
| The last speaker plays on until the viewer's turn for the keyframe | 0.99 | 0.52 | 0.44 |
| One frame a turn, and all keyframes behind playing stages | 0.977 | 0.76 | 0.70 |
| Those keyframes behind only where the line is tight, and more kept from a download | 0.998 | 0.80 | 0.67 |

With room for only 1.7 pictures each, the last speaker slows the keyframes more than it hides them: 0.72 against 0.80.

## The rate: what failed

| Tried | What happened | Now |
|---|---|---|
| Growth by the time since the last cut | Nothing tries the rate between keyframes, so it reached 48 Mbps on a line of 40. | Growth by the distance from the last limit, and slow beyond what was delivered |
| Random loss as a running mean | Loss that crept up with the rate was excused, up to 15%. | It can rise only just after a cut. |
| Any heavy loss sets the capacity | A download's overflows ratcheted it below the stages. | Only loss of a fifth, or one that lasts |
| A floor that includes measured repair | Loss raised the floor, and the download got a fifth. | One voice's overhead |
| A viewer counts as on bad Wi-Fi if it is congested long after a cut | Beside a download all did, and probed. | Only while the line shows no congestion |
| For several addresses: CUBIC's fast convergence, slower cuts of stages, a cap at a second test, a slow start after a test | None helped reliably, and each cost single addresses or separate lines something. | Growth that is faster the less each viewer has |

Four addresses of ten viewers on one line keep 96.5 to 100% of their sound. Their stage share is 0.8 to 0.98 behind a queue and 0.6 to 0.9 behind a policer, since the first seconds deal the line out unevenly.

## A line that widens

When a line came back from a squeeze, the rate took 10 to 20 s to follow. That made about 430 of the 480 violations in `offices.yaml` with no relays.
Faster growth overflows a steady line, and a probe costs the sound of a whole office. But two packets that leave together arrive as far apart as the line takes over the second, and an office has 20 to 600 such pairs a second.

| Tried | What happened |
|---|---|
| The mean gap for 1,000 bytes, in blocks of 64 pairs | It missed half of the changes. Feedback counts in 250 µs, which small packets magnify, and each missed block was absorbed into the old mean. |
| To follow a narrowing too | A false alarm cut a line of 60 Mbps to 34, probably since other relays' packets get between a pair. [It is now followed where the load still fits](bug-keyframes-overflow-a-narrowed-line.md). |
| A least-squares fit, and a sample that grows while it disagrees | It found every change within a second, but often from a sample with some of each width, and stopped halfway. |
| **To start afresh at a change, and follow the new fit's lower bound until the next cut** | Chosen. |

These are violations of `resume_3s` after 10 s at about six tenths of the line, on three seeds that guided no change.

| Viewers, Mbps, queue | Before | After |
|---|---|---|
| 40, 24, 50 ms | 293, 302, 303 | 0, 3, 0 |
| 40, 24, 300 ms | 306, 297, 302 | 0, 2, 1 |
| 100, 60, 50 ms | 794, 745, 757 | 0, 0, 1 |
| 12, 10, 50 ms | 96, 96, 96 | 0, 0, 14 |

Nothing changes with 4 ms of jitter or behind a policer, and beside a download the count stays though the rate rises.
One further input, with 36 viewers and a queue of 100 ms, still had 229. Its rate was back in 0.5 s, but its payload stayed under the 80% of the line that excuses a stopped tile. The test has that input, and checks the rate.

## One state in the estimator

A crowd, a probation and a refutation each had a timer, and could undo each other. They and the shared line are now one state, which changes only in `state.go`.
No detector could go: a lone viewer beside a download has no neighbours to ask. So the known issues about policers and downloads stay as they were.

| | Before | After |
|---|---|---|
| Base packets overflow, on 1,000 drawn lines with a download | 0.012 | 0.013 |
| Runs of `download-on-a-jittery-line` that break a promise, of 90. An earlier count was 23 of 100. | 13 | 19 |
| `jittery-policer`, of 24, and `shallow-queues-on-thin-lines`, of 45 | 0 | 0 |

## Cost

A viewer on a good line pays a few tests of a flag for each packet and report, and its line is never measured or reported.
`BenchmarkFanOut`, which has no SRTP or socket, took 1% longer (-1 to 3%) in six pairs of runs that shared one core.
A rationed viewer costs far more, since it is visited for each frame: three real relays used 0.49 cores for 80.
