# A simulator made of the lab's own parts

**Problem.** Runs of real processes try a few faults a minute, and never the same timing twice.

**Options.** Model clients and checks written for the simulator would have been a second copy of the failover rules and
of the eight checks. Instead the lab's crowd got a driver with no sockets, and the client a replaceable media link.
So the simulator takes scenario files, and its verdict is the lab's. The desk is still a model, since it lives on goroutines.
No dependence on map order turned up: the replay test passed at its first run.

The first 500 seeds had 78 failures.

## Faults in the product

Seeds are where each first showed, on the code of that time.

| Seed | Fault | Fix |
|---|---|---|
| 85 | The losing part of a split region advertised a standby that would never be accepted. It thought that it reached everybody, and kept its clients in the dark. | The far side says that it favours another part. |
| 2207 | Both parts kept some trunk, and never reached each other. | The lesser part gives up all trunks. |
| 928, 235 | That fix closed the link that brought the news, so the part took the trunk again several times a second. | The news stands for 700 ms, and a side that hears half a region dials the rest. |
| 57 | Both parts of a cut-off region were stranded, and clients scattered to islands. | The greater part keeps them. |
| 312 | In a one-way cut the hearing end sent into a dead link for a second lease: 21% copies. | An expired link sends a close. |
| 910 | While routes changed, one packet crossed a trunk both ways at once: 46% copies. | A source turns round on a trunk only after a round trip. |
| a mutant's scenario | A new gateway replayed what the old one had sent after its last heartbeat. | Allow one heartbeat more. |
| 348, 500 | A resume with no marks got a keyframe again: one that had aged in two caches, or that the client had outrun. | A frame says how long before another relay can have had it. |
| 251, 963 | The same resume was refused keyframes that it could not have had, and waited a second. | The same bound, limited by the incarnation's age. |
| 238 | A client told to move during a resume first waited 2.3 s for its refusal. | It moves at once. |
| 1728 | With its whole cell down, a client restated its view only after 2.3 s. | A resume that finds nothing is refused after 1 s. |
| 339 | A relay new to a meeting sent an empty full list, and resuming clients dropped their views. | The full list waits a second. |
| 946 | It also said nothing of the floor, so they believed their last relay. | It says that nobody speaks. |
| 534 | A source that had moved to another region and ended there was listed again. | Doubtful entries go when a relay starts to follow a meeting. |
| read, not run | A source that ended before it sent at a new home stayed listed for 20 s. | It leaves a tombstone. |
| 116, 61, 219 | Thin trunks overflowed at first load, or after a squeeze under light load. | Trunks are measured first: see [congestion](../docs/congestion.md). |
| 481 | Keyframes and repair kept a thin trunk's own queue full, and its last class starved with no notice. | A long queue lowers the budget. |
| 4724, 118240, 214681 | As a long cut healed, an old entry reached relays that had not listed its source before the news of its end did. | After 2 s out of reach an entry is held back. Holding it only once the way reopened left 214681, where a far region believed in a way that was still cut. |
| 208820 | Once a first join could start afresh, the lab stripped that join's marks as if it were a resume, and a keyframe came twice. | The lab strips only a resume. |

A profile of 400 relays also showed 30% of the time going through link-state records that had been sent already.

## Faults in the audit

| Seed | It wrongly held |
|---|---|
| 65, 201 | that clients of a lost region land in the largest part that is left |
| 536 | a new session to the order of the one that was refused |
| 14 | that a sender's former region had lacked its source |
| 117, 231 | that a relay knew what an attendee wanted before it could |
| 783, 3077 | that the 3 s ran while no relay was up, for notices and for those who left |

## Tried and dropped

- Refusing every replayed keyframe for 3.9 s after a move was safe, but cost a second whenever the sender had moved too.
- Shutting the keyframe gate for every new sender closes one rare hole (seed 2939), but makes viewers of each new sender wait.
- The first mutant for `one_link`, a waking relay that ignores its lease, was not caught: the peer's close ends the link anyway.

## A model of CPU

Shedding could not be simulated while CPU was free. Now work is counted at fitted costs, and takes time under a throttle. Three things went wrong on the way.

- **Too few viewers.** With five on a relay nearly all work is fixed, and nothing that it sheds helps. So a client costs what up to 25 would.
- **Too much gained by waiting.** A small shard visits a viewer for every frame. Charging each of those visits let the first step alone meet a throttle of 50%. A visit now costs once in 20 ms, as on a full relay.
- **Turns that lasted seconds.** A turn did all its weighted work before the next heartbeat, and links were lost. A real loop visits a batch and turns again, so work for clients is now done in slices.

short-of-cpu.yaml, one run each: real processes with 100 attendees a relay, and the simulator with five. The builds were some minutes apart, while the governor was still changing.

| Stage share | Real | Simulated |
|---|---|---|
| All at 80% | 0.91 | 1.00 |
| All at 50% | 0.16 | 0.81 |
| The speaker's home stutters | 0.97 | 0.93 |
| One at 140% | 0.99 | 0.98 |
| Its neighbour crashes | 0.91 | 0.89 |

So the model is too kind when every relay is short, and missed a collapse. We have not found which cost it lacks.

## What harsh seeds found

Counts are of `-harsh` seeds that guided the fixes.

- **Tiles stopped while higher layers still went to other relays.** Shedding had touched viewers only. Now links get base layers from the step
  that stops tiles, and no sooner, since one send on a link serves many viewers. Under throttles below 50%, `resume_3s` broke in 59 of 2,000 seeds before, and in 31 after (40 a few changes later).
- **A relay that never returned from deciding.** How long a merge lasted followed the chosen link's delay, and the choice followed the merge. One seed in thousands
  hung, and no check reports that, so give a sweep a `-timeout`. The end is now fixed when the merge begins, and the rounds of one turn are bounded. No scenario keeps hitting it, so it has no regression file.
- **A stutter taken for overload.** After a stall a relay lowers layers as `overloaded`, and clients then bore with its silence for 0.8 s longer. They now do so only if it has stopped a picture.
- **Not fixed: a quota that is a share of nearly nothing.** An idle relay uses about 1% of a core. At a share of that, one handshake takes seconds, and there is nothing to shed.
