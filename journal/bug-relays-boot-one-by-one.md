# After a power cut, pictures are late if relays boot one by one

**What still happens.** After a power cut, pictures are back up to 5 s after the first relay.

**Open.** In `outages/power-cut-staggered.yaml`, pictures were back up to 5.1 s after the first relay starts. No session is lost.

The promise counts from that first relay, which admits nobody, since its disk alone may lack a ruling. The second of its region starts 1.1 s later, and they then wait 0.7 s for the other regions. To admit sooner could let a removed person in.

The rest went to clients, which waited for each dead region's refusal in turn, and then for a keyframe. The simulator's crowd waits for no rulings.

| Simulated, seeds 1 to 12 | Breaches of `resume_3s` | Seeds |
|---|---|---|
| Before | 170 | 12 |
| A join [says how long it has had no media](bug-a-silent-region-fills-the-next.md) | 132 | 12 |
| And after a round of closed ports, dials go 30 ms apart with no wait for answers | 23 | 4 |

**What is left.** The first relays may be on no client's list, the first trunk comes up after 1.4 s, and those who met a stranded relay move again.

**Cost.** While all relays are down, a client dials far ones as often as near ones. `TestAfterARoundOfClosedPortsNoDialWaitsForAnother` holds the pace.

Relays that start together on too few cores [are late too](tickets-that-follow.md#large-outages-on-real-processes).

**Shown by** `TestOpenBugs`, from [its table](../internal/lab/sim/testdata/open/bug-relays-boot-one-by-one.txt).
