# Beyond a cut, an earlier resume token found an older view

**Found by.** A reader of the change that [saved sessions through an outage](zones-and-stand-ins.md). The release before that had refused instead.

**Showed.** A client's cell was cut off for over 5 s. Its session was saved again on the client's side, and a new view had an `ack`.
On the cell's side, the token from before then gave the view from before the cut. Likewise, a client that had left on one side could restate its session on the other.

**Cause.** Each side took the other's silence for its death, so one session had two records.

**Fix.** A holder does without a relay only once that has left the cluster. So *saving*, below, is withdrawn: media goes on, and changes are refused until the cell is back or removed.
The timer, the move from an absent cell, and the wait for its retired bit are deleted.

A new seeded test tries every token in long cuts, and found two more ways to two records:

| Seeds | Fault | Fix |
|---|---|---|
| 4 of 400 | A session left a stand-in of two with its tombstone on one. The other, beyond a cut, answered a resume alone. | A move from a pair waits for both. |
| 5 of 3,000 | A resume followed the way to a copy that only a minority had. The rest still served the former record. | It first writes the way to the members, within its claim. Earlier releases store that too. |

All 3,000 then passed.

**Tests.** `TestNoTokenGivesAnOlderViewBeyondACut`, `TestASessionThatLeftIsNotSavedAgainBeyondACut` and `TestNoTokenIsAnsweredWronglyInLongCuts` failed before.

**Cost.** While most of a cell is down, its sessions get `no_quorum`. So does one that begins there in the second before its relay has seen the outage.
At a twentieth of the audience, the simulator refuses 117 changes in `zone-silent` and 8 in `large-region-silent`, where it refused none. It refuses no join, ends no session, and breaks none of the lab's promises.

## Why saving had to go

Three things were promised.

- **Saving.** When any one region goes silent, the largest too, its clients' changes are saved again within 10 s, and no session ends.
- **Resuming.** A token alone finds its last view while its cell is whole. lab.md excuses a refusal only for "the sessions that the outage touched".
- **Order.** The protocol has always asked for the latest token, and a new token comes before the `ack` that depends on it. A client that has left does not resume.

**The earlier token.** In one run, region B dies. A client of region A's cell is away for 10 s, and resumes in A with its token. *Resuming* demands the view that A has.
In another, B is only cut off. The client spends those 10 s on B, to which the cut looks like A's death, so *saving* demands an `ack`. Then it resumes in A with the same token.
A gets the same messages at the same instants in both. The second needs a refusal, and only there has the client broken *order*.

**The leave.** In one run, A dies, and its client resumes on B. *Saving* demands an `ack`. In another, A is cut off, the client leaves there, and then resumes on B.
B sees the same in both. A could refuse the leave, but to A the cut looks like B's death, in which its own sessions must go on working.

So a relay can be right for a client that breaks *order* only by refusing one that keeps it.

## What was weighed

| Design | Cost |
|---|---|
| Never save again while the cell is out of reach, as a210a47d did | After a region's death its sessions save nothing. Only this keeps a leave final. |
| Let only a majority of the cluster save again, and have the minority refuse | The loss of the largest region, or of one of two, stops all saving and all resumes. |
| Give each region one vote, or let the agreed log decide, so that the largest may die | It needs three regions. One that is left alone must then refuse tokens and leaves with its cell whole, since the others' death looks like its own cut. |
| Ask a witness outside the cluster, such as a bucket | The same, whenever the witness is lost with the others. |
| Acknowledge a leave only once every region has it | While any region is dead, no leave is saved. |
| Refuse a resume with no `saved` while two relays have been absent for 5 s | While any region is silent, every such client anywhere is refused, though its cell is whole. An open connection proves nothing, since a client may hold two. |
| Let tokens run out after a few seconds of an outage, and have the far side wait that long | The first run's client is still refused. It also orders by clocks, and needs a new token for each client every few seconds. |
| Save again only for clients that state `saved` | Every client written to the first protocol goes unsaved in an outage, to protect those that break it. |
| Have the client give its session up for a new one | [Built, and taken back](bug-a-dead-cell-refuses-every-change.md): its earlier tokens still found the older view. |
| Let the half of a cell of four that has its first member go on | Its tombstone is then on two disks. If one is emptied while the other is cut off, three members serve the old view. |

The first was taken. Each that lets one side go on makes the other refuse sessions whose cell is whole, which is a wider refusal than the doubt.
