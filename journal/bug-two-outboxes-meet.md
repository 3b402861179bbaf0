# When two webhook outboxes met, one was dropped whole

**Open** for a meeting that goes on through a `recover`. One side presumes it ended, and the other still has its run, so no new start comes at the heal. Its real end then has the presumed one's id.
A tester of the fix below found that, in the last release too. No fix was tried. `TestAMeetingThatWasPresumedEndedInARecoverStartsAgain` shows it.

**Found by.** A tester of the operator's tools, in two ways.

**Showed.** With the receiver down, meetings got no event, or a start and no end, while `status` said that all was well:

- A region was cut off, the rest ran `recover`, and the region came back.
- A cluster was restored, and a relay then started on a volume that was newer than the backup.

**Cause.** In both, two majorities had each folded facts into an outbox, and trimmed them. The higher ballot then replaced the other outbox.

**Fix.** An outbox lists the terms that it descends from, and each relay saves the last step that a majority had. If its outbox is replaced by one that lacks that step, it keeps the old one on disk until the reporter has merged it.
Waiting events keep their ids, so those that both sides had count once. A step that no majority had is dropped as before: its facts are still there, and its presumed ends may be wrong.

**Not taken.** A higher ballot after a restore only changes which outbox is lost. The tables' cursors cannot show a fork, since a trim moves them too.

**Tests.** `reporter/strays_test.go`, with a power cut at each moment of the merge.

**Cost.** Three optional fields, which earlier releases skip, and up to one more small write for each fold. It holds once both sides' relays are upgraded.

**Limit.** Events that each side has already posted cannot be put in order. A meeting whose name is running on the other side counts as part of that one.
