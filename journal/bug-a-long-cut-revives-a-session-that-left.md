# A session that had left went on, if it resumed out of its cell's reach

**Found by.** A review of the fix for [long outages](bug-sessions-end-after-a-long-outage.md), whose author had named the longer case as a limit.

**Cause.** A resume that had waited, and then found no record, was taken for one whose record had run out meanwhile. A wait of 2.3 s was enough.

**Fix.** It must have waited for 4 minutes, since until then a live record would still be there. And for longer cuts, a member keeps the keys of the last 25,000 to 50,000 tombstones that it has forgotten, in memory.

**Tests.** `TestAShortCutRevivesNoSessionThatLeftLongAgo`, `TestALongCutRevivesNoSessionThatLeft`, and for the other side `TestAClientThatLeftACutOffRegionStaysThoughItsRecordIsForgotten`.

**Cost.** Up to about 2 MB in each relay. The keys are random, and name nobody.

**Open.** The session still goes on if the cut lasts over 4 minutes and no key is left: the cell has restarted or seen that many more leaves, or the token is from before a move.
`TestALongCutRevivesNoSessionThatLeftBeforeItsCellRestarted` shows it. Its client needs a good token, and gains nothing over having stayed.

**Why no full fix is possible.** The resuming relay sees the same whether its client had left or not. Only the cell can know, and it would have to keep something of every session for as long as any cut can last.
Closing every such session would end those of all who fled a region that was cut off for long, which was the worse bug.
No wait helps either: after the cut, neither kind of session has left a trace.

[A token's date](bug-a-move-after-a-long-cut-ends-a-session.md) does not tell them apart. A client may leave and resume within seconds, and an old token is rightly good after the whole cluster has been down.

**What failed.** Saving the keys in the log's snapshots, as tombstones that are past keeping. It would mend only the restart, and the log would never empty again.
The store's seeded fault test demands that, since a session is promised to be forgotten after 6 minutes, so it was undone.
