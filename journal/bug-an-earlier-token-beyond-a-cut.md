# Beyond a cut, an earlier resume token can find an older view

**Open.** It is the price of [saving sessions through an outage](zones-and-stand-ins.md). `TestAnEarlierTokenGivesNoOlderViewBeyondACut` shows it.

**Shows.** A client's cell is cut off for over 5 s. Its session is saved again on the client's side, and it gets a new token and then an `ack` for a new view.
While the cut lasts, it resumes on the cell's side with the token from before, and states no `saved`. It gets the view from before the cut.

The protocol asks for the latest token, and both of our clients also state `saved`. Either is enough. Once the cut has healed, the earlier token finds nothing.

Likewise, a client that leaves on one side can restate its session on the other, and has acknowledgements until the cut heals. `TestASessionThatLeftIsNotSavedAgainBeyondACut` shows that.

## Why no relay can know

Three things are promised.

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

## What was tried

We built the first of those: `gone`, in `store/quorum/outage.go`, gave up no relay that is only absent. No session was then saved on both sides, and one that had left did not go on.
The simulator's tests of splits, zones and lost regions broke none of lab.md's promises. But `TestALargeOutageRefusesNobodyAndSavesEveryChange` had 117 changes refused with a silent zone, and 8 with a silent region, where it allows none.
So it was left out: clients that keep the protocol would pay for those that break it.

To take it, withdraw the 10 s of P23 and the saving of P81 in `tools/recorder/promises.md`, with their judges, that test, and the session tests that save beyond a cut.
Retired bits would stay, for relays that leave and for earlier releases. [A leave that all its hearers have lost](bug-a-session-that-goes-on-alone-forks.md) would still need P80 withdrawn too.
