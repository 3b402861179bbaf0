# A meeting that passed on relays with no majority in reach never reached the webhook

**Overturned** by [facts](facts-for-webhooks.md), which replace these notes. The last section holds today.

**Found by.** A tester of the operator's tools. Both releases have the bug.

**Showed.** A meeting began and ended while the larger region was down, was cut off, or had been added to the file and not yet started. It got no event, and no relay logged that.

**Cause.** Only a relay that reached a majority ever looked at the meetings.

**Fix.** The first relay of a minority notes what it sees, warns once that events wait, and gives that to the next reporter with its vote (`aside.go`).
Dates cannot sort those notes, since the rest may have reported meanwhile. And a sender that leaves a cut-off relay seems to end there, which must make no event.
So the notes name the last event that their relay knew to be sent. The reporter enters only meetings and sources that are neither in its book nor in the events since, and ends nothing that is running.
A book now knows by its oldest event's id which one came before. So it can tell what a relay has missed from the very first event, and is less often sent whole.

| Meetings with no event | Before | After |
|---|---|---|
| Real relays, in four runs with a fault of 20 s | 41 of 131 | 0 of 137 |
| Five reporters on a simulated clock, in 60 runs of random splits and moves, half of them with restarts | 213 of 2,593 | 3 |

No meeting had an event twice or out of turn, before or after.

**A hole in that.** In one later run, with one relay of cb3363e, 12 of 40 were still lost, and the log said that the notes were dropped. The notes then named the book's last event, which a reporter may make just as it is cut off, and no other book has.
A test showed that loss. A book that is sent whole now also brings the events that were lately sent.

**Tests.** `aside_test.go`.

**Cost.** Such events come behind later ones of other meetings, with their own timestamps. Such an election takes one more look, and a whole book comes with up to 1,024 more events. Votes and updates each have one more field, which earlier releases ignore.

**What that left.**

| The meeting was still lost if | Why |
|---|---|
| The relay with the notes restarts. | They are only in memory. Saving them is left to try. |
| The rest have made events, and the next reporter cannot list them. It has restarted, there were over 1,024, or its book came whole from an earlier release. | It cannot tell what was reported, and a repeat under a new id cannot be taken back. It logs that it drops the notes. |
| The book has or had a meeting of that name meanwhile. | The two count as one. Its sources are entered while the book has that meeting. |
| The rest have ended a meeting of that name meanwhile, as they do 30 s into a cut. An end that they noted while they awaited the book counts too. | The book no longer has that meeting, so its sources are refused, and so is a later meeting of that name. No log says so. A tester of this fix found it. |
| The reporter, or the minority's first relay, runs an earlier release. | That release neither makes nor takes such notes. The same tester lost 13 of 121 and 20 of 125 meetings in two random runs. |

## With facts

Each relay saves its own facts, and its keepers copy them. The first four rows are mended: `TestAMeetingBeyondACutIsReportedThoughARelayRestarts`, `TestAMeetingBeyondACutIsReportedThoughTheRestMakeManyEvents`, `TestAnEarlierMeetingOfARunningNameComesAfterItsEnd` and `TestASenderBeyondALongCutIsReportedThoughTheRestHaveEndedItsMeeting`.

**What cannot be known** is a meeting whose every trace is destroyed. Let a set S of relays be cut off from the rest and from the receiver.

- In history A a meeting begins and ends on S, and its clients never come back. Then every relay of S restarts with an empty disk, and the cut heals.
- History B is the same with no meeting.

No message has left S during the cut, and S keeps nothing. So at the heal every relay, every disk and the receiver are in the same state in both, and the same events follow. They must be none, or B reports a meeting that never was.
The only way out is to refuse joins beyond a cut, and a cut-off region is promised to go on. The same holds for a relay that dies in the milliseconds before its first sync.
`TestAMeetingWhoseOnlyDiskIsLostBeyondACutHoldsUpNoOther` is history A.

To acknowledge a meeting's first join only once its fact is on two disks would not help. A relay that is alone acknowledges no join already, and only its media goes on. Two that are together copy each other's facts, so both must lose their disks.
To give no media either would stop every new meeting in a cluster of two with one relay dead, which that relay cannot tell from a cut.

**Closed.** What is left lies outside what [the fault model](../docs/promises.md#the-fault-model) assumes of disks. Its test is no longer marked, and checks what the manual says.
