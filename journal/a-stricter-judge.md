# A stricter judge

Bugs were planted in the relay to test the lab. It exited 0 on four, and did not see an acknowledgement that was sent ahead of its save.
Each escaped through an excuse that was wider than its reason.

| Planted | Why it passed | What catches it now |
|---|---|---|
| Every resume is refused as ended | One 200 ms cut excused lost sessions for the rest of the run | `ended` needs two lost disks |
| The session log is deleted at a start | The same | The same |
| A relay is deaf for 5 s when a peer rejoins | Slots were timed only from a fault's start to the next frame | Slots are timed at all times |
| Parity follows every packet | Any parity over two packets was allowed | The budget |
| An acknowledgement comes before its save | The save lands microseconds later, long before any crash that the lab can aim | It is quicker than a round trip to another relay |

All five are mutants in the simulator's tests. Built as real relays, each also made the lab exit 1. A relay that is deaf to everything was tried first,
and passed rightly: its clients had left within 1.1 s. The mutant is deaf to media alone, so that its links stay up.

## One clock for each slot

A slot has one clock, which runs from its last frame, or from the oldest fault that it has not yet recovered from. Anything over 3 s goes to the judge,
with what the slot showed and was told meanwhile. Sound is one more slot. The alternative was more probes, at each fault's end and after each frame;
they would have counted one standstill several times.

The judge wants a cause in every 3 s of a standstill. A window can only lose its cause where something changes, so it tries those that start at such instants.

## False alarms on the way

Sweeps of the first version showed these mistakes of the lab's own:

- **A base layer that arrives whole is not yet decodable for a viewer who had a higher one.** The relay needs a keyframe, and the gate can hold that for a second.
  The links' audit now also says when keyframes reached each relay.
- **Nor is a keyframe that never becomes whole.** Two that each lost a packet on a squeezed trunk looked like a flowing stream. Only whole frames count now.
- **A restarted relay is not back when its process is.** One that restarted 250 ms before another crashed had not merged, and its cell rightly refused.
- **A client whose region was down was expected back there** once it came up, and was blamed for the thin trunk in front of the relay that it had gone to.
- **A sender whose first join was refused** still counted as a source.

One wrong turn: refusals under a slow trunk were first excused by a limit on its delay. That was a constant for one test. The tests of lag and stalls
now ask for no wrong answer, and the report counts needless refusals apart.

## Is capacity left if a detour has it?

The promise excuses a stream where no capacity is left. The lab used to look only at the quickest path, and so gave opposite verdicts where two paths tie.
It now looks at all paths. That breaks `resume_3s` in 6 of 500 seeds, since routes ignore capacity. The lab reports them as breaches, and the simulator's
sweeps list them apart so that they hide nothing else.

## Strays

A stalled relay wakes and sends to ports that other attendees have by then, and the audit took the unknown SSRC for a reordered packet. Dropping packets by
their address would miss a port that is reused towards the same relay. Dropping all unknown SSRCs would let a relay repeat anything under a new one.
So each is a suspicion, cleared only if its SSRC is of a connection that had hung up before.

## One request, 31 ms late

Small runs on idle machines were now and then void for one late request. The first guess was the crowd's 30 ms sweep. Logging every late request did find
one that waited for a sweep, in a handover, but it was 10 ms late. In 32 runs with a dozen attendees no other was late at all.

It takes about 125 clients. Linux doubles a process's table of descriptors when it is full, and in a process with threads waits for an RCU grace period.
A loop that only opens sockets stopped for 18 to 35 ms at descriptors 256, 512 and 1,024. A small run has so few requests that one sets its p99.
The crowd now grows the table before it starts. The latest request of 130 attendees, in four runs each:

| | ms |
|---|---|
| Before | 17.5, 2.1, 27.1, 16.9 |
| After | 0.7, 0.7, 0.6, 6.1 |

## What it found

The simulator on unseen seeds, on the day that these checks were written. Seeds in which only a missing detour broke `resume_3s` are not counted as failed.

| Sweep | Runs | Failed | Mostly |
|---|---|---|---|
| Plain | 3,000 | 17 | A base layer stays shed for 3 to 4 s on a trunk with up to twice its rate; a stale claim to the floor leaves every stage empty; two links on one trunk |
| Thin | 1,200 | 4 | `base_last` |
| Sound | 800 | 9 | `resume_3s` |
| Splits | 1,088 | 4 | Missed deadlines |
| Policers and stutters | 600 | 69 | `base_last` |

None broke `one_copy`, `no_loops`, `ordered_once` or `acks_survive`. On real processes 44 of the fault matrix's 45 scenarios held. In the other, a cluster of two with
one relay paused refused three resumes as `no_quorum`. In the simulator such resumes had a change waiting behind them, which one relay alone cannot save. That is
now allowed, and the scenario held in one more run.
