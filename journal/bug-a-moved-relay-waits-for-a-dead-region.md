# A relay that was moved out of a dead region refused joins for two minutes

**Open** for a cell of four that loses two relays to a move. `TestTwoRelaysThatAreMovedOutOfADeadCellOfFourAreReady` shows it. The two that stay are no majority, so they cannot settle their age among themselves.

**Found by.** A tester of the operator's tools. It came with [the fix for reloads that expired sessions](bug-a-reload-expires-sessions.md).

**Showed.** One relay of a region of four was moved to an older region while the other three were down. It gave `no_quorum` for 120 s, though its new cell was up.

**Cause.** It ignored its older fellows while it waited for the cell on its disk. Had it leapt to their age, that cell would have followed on its return, and expired its sessions.

**Fix.** If the rest of that cell can recover without the moved relay, it waits only a second. They in turn ignore its age until they have recovered.
That also keeps their sessions if they return after the two minutes, when they used to expire.

**Tests.** `TestARelayThatIsMovedOutOfADeadRegionIsReady`, `TestARegionKeepsItsSessionsThoughARelayWasMovedOutWhileItWasDown`.

**A cell of three** cannot recover without all its members, so at first the moved relay still waited there. Now it leaps after a second if a majority of the cell has stayed together.
It keeps its writes and lets their leases go. The other two merge with each other, and then take their records along, but only by as much as the moved relay has skipped.
The rest of its age is time that the cell may have run with a disk that was later rolled back. So their sessions run out once the moved relay has run for two minutes, as they did before.
`TestAMovedRelayAndARollbackServeNoOlderView` guards both halves. A cell of four that loses two relays to a move still waits.

**What failed.** A trial had the waiting relay hold sessions as an outsider does: it took its new fellows' answers, kept its own age, and voted on nothing. Joins were then saved, and the seeded tests passed.
But it was still not ready, and its sessions were refused with one more of a cell of four down. Its age also ran on while it served, by 100 s in 100 s where it had stood still, which uses up the dead region's leases.
By reading, a vote that it casts before it first hears a fellow has a lease of the old age, and could be forgotten at the leap. That risks a saved session to spare a refusal, so it was dropped.

Two more trials had it leap at once, and both made it ready. In the first the other two ignored its age, as in a larger cell. They could then not recover, and refused their sessions.
In the second it took its records along, and they listened. Their sessions then ended, and one that had left came back from its disk. `TestAMovedRelayBringsBackNothingThatEndedWhileItWasDown` guards against that.

**Why not the same for four.** With two in each region, the file does not say which two have moved. A trial let each pair go on if it did not hear the other within a second, and the moved relays were then ready.
But a client that was away lost its session whenever the pairs started 10 s or a minute apart, in either order. Without the trial it kept it each time. That trades a wait for a loss, so it was dropped.
