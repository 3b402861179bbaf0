# A shared policer

## The problem

Small offices with no relay inside broke `base_last` about 300 times a run, with no fault at all: 24 lines of 8 Mbps with 7 viewers each, and 8 of 20 Mbps with 16,
all behind policers. Only 0.88 of their base layers' time played. Traces in the simulator showed three causes.

1. **Each newcomer's start-up probe emptied the policer,** and its neighbours lost base packets. Each of them then probed too. The line was rationed only after 5 to 10 s of that.
2. **Tiles waited behind higher layers** in the line's queue until they had stood for 400 ms. That was nine tenths of the frozen time.
3. **The rate grew until it overflowed.** A policer passes a high pace until a keyframe empties it, so the pace was a fifth too high by then.

## The design

The first viewer at an address measures the policer alone, and does it well: 8.03 of 8 Mbps. The region remembers that. A newcomer inherits it in place of a probe, and from
the second viewer on the line is rationed. That is only a presumption, since a VPN has many lines at one address. So up to six viewers are each sent a burst at once.
If one finds no tokens, they share the policer. If three take alike, or one passes whole or is spread out, they do not.

A rationed policer's rate rises beside higher layers only by what a probe shows. The probe is two bursts, 180 ms apart: the first takes all tokens, so the second measures what was spare.
A burst takes no time, so it costs the neighbours almost nothing, where a train's tail drops half of their packets for 20 ms.

## What each step gained

A quarter of those offices for 26 s, five seeds in all. These seeds guided the work.

| Step | `base_last` | Base layers served |
|---|---|---|
| Before | 249 | 0.889 |
| Presume the first viewer's policer | 23 | 0.929 |
| Tiles wait 100 ms behind higher layers | 18 | 0.952 |
| Tiles do not wait | 27, and late tiles | 0.987 |
| A cut start-up probe is no download; policers of up to 80 Mbps are measured; the rate no longer grows unproved | 2 | 0.991 |
| A new stage waits for others only while nobody has a higher layer | 1 | 0.993 |

Tiles that do not wait cost the stage: the worst office's share fell from 0.996 to 0.983, where it was before.

## On seeds that guided nothing

All in the simulator, from seed 101. "Before" is from seeds 1 to 5.

| Scenario | Before | After |
|---|---|---|
| All 32 offices, with a crash and a squeeze, five runs: `base_last` in each | 273 to 346 | 1, 0, 0, 2, 0 |
| `resume_3s` in each | 19 to 54 | 0 |
| Base layers served | 0.87 to 0.89 | 0.982 to 0.986 |
| `ordinary-lines`, a twentieth or a tenth of it: base layers served | 0.989 to 0.990 | 0.991 to 0.994 |
| `harborline` at 3%, seed 1: the same | 0.987 | 0.989 |
| `policers` at 15%, five runs: breaches | Not run | 0 |
| `offices` at 30%, one run: breaches | Not run | 2, each a picture withheld for a second |

Separate policers at one address pay for the presumption. With ten such viewers the layers asked for played 0.98 to 0.99 of the time, against 1.00,
and in one run of 20 a viewer that had skipped its start-up probe lost four base packets.

## What failed, and wrong guesses

- **Filling the pace with padding while it creeps up** makes the first losses light, and broke `base_last` little. But a line that had widened took over 7 s to bring tiles back: 99 late resumes in five runs.
- **Leaving higher layers a tenth or a fifth of the line free** changed the base layers' share by 0.001.
- **Sending a higher layer's keyframe after all else** froze stages: 0.94 against 0.975.
- **Two bursts with no pause** left the policer empty under a full load, and broke `base_last` 16 times in ten runs. The line now slows by a quarter for half a second.
- **Counting 85% of the load as carried between the bursts** let noise ratchet the rate a fifth too high. A rate that the line has never had counts 45%.
- **Refuting the presumption by what the line delivers** is too slow for a few viewers behind a VPN, and **by the sum of the bursts** is wrong when the first measure was low.
  Two viewers who probe at once measure about half.
- We took a lone viewer behind a policer to be handled well. Under 2 ms of jitter its own start-up probe passed for a download, and it had base layers only for 3 s.
  A fast link with a small socket buffer cuts that probe off in the same way.

## Newcomers who come together

A first viewer takes half a second to measure the policer, and the region 300 ms more to hear. Whoever came meanwhile probed too. Their trains spoiled each other, and went on after the first second.

| Cause | Fix |
|---|---|
| A viewer that had all it wanted sent another train at 0.8 s, whose tail dropped base packets. | A policer gets an early train only if something does not fit. |
| Viewers went on probing after the region knew the rate, and each newcomer took half of the line for higher layers. | They stop, and keep to base layers for 700 ms. So does one whose trains are still cut off after 550 ms. |
| The drain was paced at 20 Mbps, so a policer of that rate lost no tokens. | It goes at three quarters of what a burst has proved. |
| Strain from before the ration, or a newcomer's late burst, passed for separate lines. | Neither counts. |
| Pairs in a probe's burst passed for a line three times as wide. Base layers' rate on trust stayed for higher ones. | Pairs do not move a policer's rate, and higher layers keep within it. |
| A stage's layer that lagged was stopped, and its base keyframe was a second away while neighbours had higher layers. | On a shared line it plays until it is replaced. |
| On a full line a tile lost frames at the client, and then skipped at the relay. Only the skips counted towards its notice. | There the first skip is told. |

With all 32 offices and no fault, 13 of 24 simulated seeds from 101 broke `base_last` as people joined. Now 2 do, by five packets each. We did not measure each fix alone.
On the seeds that guided the work, 9 of 24 still failed until trains were kept out of those 700 ms and needed a lack of room. Then 3 did.

**Not built.** To elect one viewer of an address to probe would end the rest. It needs a message for every new address, and holds back joins behind a VPN.

## The first padding gives the rate

In the runs that still failed, the first viewer had often not measured the policer at all. Its start-up padding lost hundreds of packets, but that only raised a doubt. The trains that followed began at the viewer's load, and passed on saved tokens.
That padding is itself the best train. It now leaves in twelve even parts, and what the policer takes of them is its rate. Under about 4 Mbps that is too few packets, and trains follow as before.
A policer of over 20 Mbps had also never been told to the region.

These are breaches of `base_last` as six viewers join each of eight offices in 4.5 s, on seeds that had guided nothing.

| Policer | Before | After |
|---|---|---|
| 20 Mbps, 150 kB | 6 in 32 seeds | 1 in 24 |
| 35 Mbps, 200 kB | 222 in 32 | 145 in 32 with the reading alone, and 1 in 24 once it is told |
| 12 Mbps, 60 kB, 3 ms of jitter | 2 in 32 | 0 in 40. This line guided two corrections. |

It also takes half to a third of the padding. To demand that the first parts had visibly crossed on tokens broke `base_last` 262 times on the third line, since a keyframe had spent them.

One reading that was a fifth above the last counted in full, where a smaller step counted half. Each now counts for nine tenths at most. That mended one traced seed of `jittery-policer`, and was not measured alone.

**Unlike policers at one address** passed for one, since their bursts took unlike amounts. Twenty viewers were then held to one line's rate. One policer passes only what it has earned since the first burst, so the check now adds them up too.
In 16 drawn meetings of that kind, late resumes fell from 178 to 25, and frozen seconds from 5.7 to 1.7. Breaches of `base_last` **rose** from 19 to 42, probably since a viewer that has inherited a rate finds its own by losses.

## Phones

On 1.4 Mbps with 1% of loss, half of the frozen time came from false doubts. Three losses in 24 packets started a search, which slowed the pace and sent a train that filled the whole 150 ms queue.
A measured link with a deep queue now needs twice as many, while it loses little overall. Base layers served rose from 0.993 to 0.995; with no doubts at all they are at 0.996, and with no loss at 0.997.
The simulator never showed the 0.96 of real processes, so that is probably their lateness.

## Which detectors can go

Each was turned off alone, on lines that had guided nothing: 400 drawn lines of each kind from seed 50,000, and 30 seeds from 7,001 of the simulator's files of downloads, short queues and policers.

| Off | Drawn lines that overflow base packets | Breaches in the simulator |
|---|---|---|
| Nothing | 0.3% with a download, 0.5% with a policer | 77 |
| Loss | 7.5% with a policer | Not run |
| Overflow | 6.5% with a download | Not run |
| Slow packets | 1.3% with a download | Not run |
| Waits for others | 1.0% with a download | Not run |
| Loss that goes with delay; a standing queue | 0.7% with a download, each | Not run |
| A climbing delay | 0.5% with a download | Not run |
| A burst that is cut short | The same | 231 |
| Our share of a line | No change | 92 |
| False alarms | No change | 101 |
| Trimming | No change | 88 |
| A bottleneck from bursts | No change | 84 |
| A nearly full queue | 0.7% with a download | 67 |
| A doubt at a cut burst | No change | 41 |

One file has 70 of the 77, and a few of its seeds have most of those, so only the 231 is sure. The last five also changed nothing on 3,000 more lines with stalls, deep policers or short queues (the bottleneck was not tried there).
False alarms, the nearly full queue and the cut burst each fail tests of whole squeezed or policed lines when they are off. Trimming fails only its own.
None was deleted. These lines are too kind to judge by: even with no standing-queue detector they barely differ, since none of them changes its capacity.

So the rebuild stopped at one `meter`, and a `TrunkEstimator` for a trunk's own methods. A viewer and a trunk still share one controller, and the package grew.

A second try used 16 drawn meetings of each of seven kinds of line, with whole relays. These are breaches of `base_last`.

| Off | Shallow queues | Policers | Squeezes | Offices | Frozen seconds on plain lines |
|---|---|---|---|---|---|
| Nothing | 6 | 42 | 29 | 31 | 0.22 |
| A doubt at a cut burst | 5 | 48 | 34 | 34 | 0.22 |
| A doubt at a cut first burst | 2 | 42 | 34 | 34 | 0.22 |
| A bottleneck from bursts | 4 | 42 | 33 | 34 | 0.31 |
| Trimming | 8 | 40 | 34 | 32 | 0.22 |
| A nearly full queue | 9 | 42 | 33 | 30 | 0.22 |
| Our share of a line | 6 | 42 | 29 | 31 | 0.22 |
| A climbing delay | 6 | 42 | 29 | 33 | 0.22 |

Only the bottleneck surely matters here. The last two are for downloads, and those meetings could not judge them: in up to three of 16, twenty separate lines with downloads at one address passed for one shared line, and that swamped all else.
Again none was deleted. The other four come to about 70 lines.
