# Webhook events are folded from facts

**Problem.** The reporter asked the relays what they had, once a second, and compared that with its book. What it was not there to see, it never knew.
Notes, asides and first looks each mended one such case, and four known issues remained: [lost disks](bug-long-cut-of-the-books-holders.md), [merged meetings](bug-a-new-reporter-merges-meetings.md), and two kinds of [meeting beyond a cut](bug-meetings-beyond-a-cut-go-unreported.md).
Short meetings went unreported, and dates came out of order. Events also waited for every deputy, and one silent deputy ended the term.

**Choice.** Each relay writes to its own [stream](streams.md) when it gains or loses a meeting's clients or a source. The reporter joins those stays into runs, and each run is two events.
The election and the book are as before, but as a state machine, so [the simulator](../docs/lab.md#the-simulator) runs them. The book now has the fold's cursors and open stays too, so facts can be trimmed once a majority has saved it.

| Question | Chosen | Not taken |
|---|---|---|
| When has a gap been long enough? | By the facts' dates. A day's backlog then folds as it would have at the time. | By when they arrive. Every meeting of one name in a cut would be one. |
| Whose clock? | The median of the relays'. Each answer has its relay's date, and facts are corrected by that. | Each writer's. A relay that is 8 s off would part a meeting at every move. |
| When is it safe to end something? | When every relay in reach has said how far its stream goes, after that date, and those facts are in. This rides on the copying of the book. A relay that does not answer for 2 s is left out until it does. | A grace period, which a slow stream outlasts (`TestAViewerWhoseFactsAreLateEndsNoMeeting`). Or a heartbeat in each stream: 1,000 records a second at rest. |
| Late facts of a run that has been reported? | Ended runs are kept until every relay has been heard past them, up to 16,384. A late stay that meets one adds nothing, unless it brings a new source. | Going by the name, which lost whole meetings. |
| A late meeting whose name is running? | It waits for that one's end. | Posting it at once. A receiver would take its end for the running one's. |
| A full queue? | Facts wait in their streams. | Dropping the oldest events, as before. |

**A majority, not every deputy.** That opened a hole which asking everybody had mostly hidden: a relay that has lost its disk has forgotten its vote, and could confirm an event for a reporter that was outbid.
It now counts only after an election in which it has voted (`TestABlankRelayConfirmsNothingForAReporterThatWasOutbid`).

**The upgrade.** A relay of a210a47d writes no facts, so while one is in reach the others decline, and it reports by polling. They are its deputies, and the first fold goes on from its book.

Six real relays were upgraded in turn, 3 s apart, while a meeting of 3 s began each second and the receiver refused. In every run, all of the 38 to 40 events that waited came with their ids, and none came twice.

A poller stands in only some seconds after the last, and sees nothing meanwhile. So the first fold must tell what it has missed.

| It takes as reported | Meetings with no event, in the order of the file | In other orders |
|---|---|---|
| All facts before the poller's last event | 8 of 48 | 3 of 46 |
| The stays that their relay has seen in the poller's book | 5 of 47 | 0 of 47 |
| **The same, and the first relay writes facts on behalf of the pollers** | 0 of 49 | 0 of 125 |

Having a new relay report from the first step would need both this and a way to keep an old first relay from outbidding it.

**What the simulator found,** in 3 of its first 200 seeds. A trim did not pass a relay that had restarted and forgotten the stream, so names stayed on disks. And a start was dated by the second of two stays, since the first one's facts were a second late.
A start now waits for the other relays too, but for one that does not answer only 0.5 s, or twice as long as it last took. Waiting 2 s made each newly silent relay hold up all events. Counting from the fact's date, and not from the question, gave a far relay no time after an election (seed 101).
So a start can still be dated by a later stay, if the first was on a relay that is slow or out of reach. Only waiting for every relay would prevent that. **Overturned:** [events now do](waiting-for-every-relay.md), ends too.

**Standard Webhooks.** The specification has a sender heed `Retry-After`, stop at 410, sign with several secrets in a rotation, and wait 15 to 30 s. All four now hold.
Neither a wait that was asked for nor a 410 counts towards giving an event up. Secrets are parted by their `whsec_` prefix and not by lines, since `openssl` wraps a long one.

**Cost.** A second log, and a poll a second between each relay and its keepers. A change to the book is about 1 kB for each deputy. Every relay still copies the book.
