# A stop that commits late takes back what was played meanwhile

**Fixed.** [The seeded test](one-seeded-test.md) found it in seed 9007072, one of about 7,000. The leader took a stop while one of three voters was cut off and another was restarting. Its caller was told that the outcome was unknown.
The stop was committed 10 s later. The recording went on until then, and was played live. It then ended 1.4 s after the request, so 9 s of speech were gone, and nothing named them.

**Cause.** A stop's version is the date of its draft, and nothing said when it was committed. A recorder that missed some relay at that date took itself to have been beyond a partition from the stop, and ended 1.4 s after the date. The earliest end counts.

**Fix.** Each leader that sees a stop or an ending committed, or inherits one, notes that moment in the ledger (`moderation/stops.go`). The request's relay saves the note before it confirms.
A recorder that may have missed the stop says so in its `End`, and any holder brings that back to 1.4 s after the earliest note. Until a note has come, the recording is played to the old end, and nothing before the recorder's own is erased.
An end still only moves back, so copies merge as before. While the log is idle a stop is in force at once, and goes by its version.

| Option | Verdict |
|---|---|
| Cut only on a recorder that was in a minority | The voter that was cut off recorded too, and its end would still count. |
| Take the end from a recorder that was in the majority | Being in touch proves nothing for some seconds at each end of a partition. An end could also move forward, after an erasure. |
| Date a late stop again, or let it lapse | A new leader cannot tell whether the old one has confirmed it. The second entry can be late too. |
| Drop the cut | Speech from after a confirmed stop would be played for good. |

**A wrong guess** was that a note which is issued ahead of the stop also arrives first, so that its absence could mean an idle log. The plan still failed in about one run of ten. The stop's own stamp now says that.

**Other decisions,** by a reading of the code. Mutes, removals, roles and scenes count from when a recorder first heard of them, and a backstage is never taken down, so a late commit takes nothing back.
The exception is a mute whose date is in a stretch that the recording names as lacking. Its source is not played from that date on, since its first note may be lacking too. That erases nothing.

**Tests.** `a-stop-commits-late.json` in `TestPlansThatOnceFailed` failed in about half of its runs. `an-ending-commits-late.json` has a longer partition, since an ending is dated 5 s ahead. `TestAStopIsDatedByItsCommit` checks the notes, and `TestAStopThatWasMissedEndsWhereItCameIntoForce` the end.
