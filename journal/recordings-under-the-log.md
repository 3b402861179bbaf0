# Recordings under the log of decisions

Five wrong answers of recordings came from both sides of a partition deciding. The log closed them with no code here, and the heir of a deleted recording, the ages of mutes and the notes that annul one are gone.
Two more needed the history of rulings, which keeps each ruling on a sender that stood during a recording.

**A restored recorder** notes that nobody is muted, since its ledger may have lost a mute. Beyond a partition that ended a real one.
The plan was to write no such note out of touch. But a voice whose mute was really lost would then be erased until the heal. So the note is written as before, and is judged when it is read: it ends only a stop that the history lacks.

**A missing piece** may have the note of an unmute. The history says whether there was one, and about when. A mute is erased up to the first gap that is within 10 s of its end, by the earliest of three clocks: the end's version, that version counted from the mute's own note, and the end's first note.
The pieces' notes still give the times that are played, since versions are dates.

**A stop on a side with no recorder** was heard only at the heal, and the recording went on until then. A recorder that was missing relays at the stop's date now ends there, a second later. It takes the later of two readings of that date, so one step of the clocks cuts off nothing. [A leader now notes the commit](bug-a-late-stop-takes-sound-back.md), which can be much later.

## What the seeded test found

Three of 1,200 seeds left a recording `incomplete` though no disk was lost. Each needed two faults close together. Their plans are in `e2e/seeded/testdata`.

- A recorder told the ledger of a piece whose only sample was a note that it had already, so no file showed it. It now saves its account first.
- The first recorders began during a gap, and only older copies could vouch for one. Copies that had no piece yet now can.
- A relay dropped its copy and restarted, so the copy passed for lost. The ledger now has a note of the drop.

Five of 3,000 more came with the log. A start can be committed seconds after it was asked, when its relay has gone or given up, and nobody then saw to recorders.
Now a relay with a sender looks at once, the first relay in reach sees to one that nobody has noted, and the time before the first recorder is `interrupted`.
And what a recorder took down after a stop that it had not heard of stayed stored, though a later mute covered it. All after the end is now erased, but not in an earlier release's recording, whose stop may have been a refused one.

A mute from before the start counted only from a second after its first note, though a home could hear of it later than of the start. It now counts from zero.
A voice that moved to a relay with no recorder in reach lost a second, since only the loss of a known recorder made its home record. Now its coming does too.

**A wrong guess** was that holders did not clear the bucket after a deletion. The store in memory said that it had deleted the null version, and kept it. A relay now lists again.

## Tests whose requests are now refused

Each tries both sides. `notDecided` wants 503 with "nothing was done", and the test's own end shows that it had no effect.

| Test in `e2e/event` | What changed |
|---|---|
| `TestWhatAHostStoppedBeyondACutIsNotRecorded`; all that call `muteBeyondACut`, in `erased_mutes_test.go`, `restored_recording_test.go` and `recordings_open_test.go`; `TestADiskThatWasMovedEarlierUndoesNoMuteInALaterCut` | The west has most voters, so its ruling stands. But for the last, the east's unmute is refused. |
| `TestAMuteOnASideWithNoRecorderKeepsAVoiceOutOfTheRecording` | Five regions, so that three voters have no recorder |
| `TestARecordingThatStartsInACut...` (two), `TestARecordingThatStartsAndStopsInACut...` | The speaker's side cannot start. The other does. Pictures from before the speaker's side was told are not wanted. |
| `TestAMuteThatIsUndoneAtAHeal...` (two) | The losing mute is a hold, and the west's stop is refused. |
| `TestAStopBeyondACutTakesBackNoSound...`, `TestARecordingGoesOnAfterAStopThatACutOffRecorderRefused` | The stop is refused, and all up to the next is wanted. The second wanted the recording to end there. |
| `TestAStartBeyondACutOutlivesAnEarlierDeletion` | The west's stop, deletion and start are refused. The east deletes and starts. |
| `TestStartsOnBothSidesOfACutMakeOneRecording` | It wanted two. |
| `TestARecordingThatIsStartedBeyondACutFromAnEnding...`, "started again" | The west's start is refused. The east's makes a new recording. |
| `TestARecordingIsReadyAfterARestartOfItsOnlyRecorder` | Half of a pair cannot start. The other half now crashes just after the start. |

The helper `samples` now gets the index again if a piece has been renamed, as the API tells its readers to. It failed once so, just after `recording.ready` of a recording with a mute to erase.
