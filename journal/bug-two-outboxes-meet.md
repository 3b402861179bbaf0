# When two webhook outboxes met, one was dropped whole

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

## A meeting that went on stayed ended

**Found by.** A tester of the fix above, in the last release too.

**Showed.** A meeting went on through a cut and a `recover`. The other side presumed it ended, and no start came at the heal. Its real end had the presumed one's id, or never came.

| Cause | Fix |
|---|---|
| The stays of a relay that has left are forgotten, since they name people. Nothing asked for them when it came back. | Its cursor keeps a date, and asks it to restate. Those stays go on from that date, under new ids. |
| One outbox had ended the run, and the merge kept the other's, which was running. | A run has the step that started it. An outbox that descends from that step, and lacks the run, has ended it. The run is then dropped, and its stays start another. |
| A merged stay waited to be restated, which only a trim asked for. | The merge asks. |

The first guess was the second cause alone. Halves of three showed the first: there only one side has an outbox.

**Test.** `TestAMeetingThatWasPresumedEndedInARecoverStartsAgain` failed in 18 of its 24 cases.

**Cost.** Two more optional fields. The second fix needs a run that an upgraded relay has started.
