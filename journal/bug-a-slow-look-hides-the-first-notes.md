# A meeting that began during the reporter's last look got no event

**Found by.** A tester of [the fix for meetings beyond a cut](bug-meetings-beyond-a-cut-go-unreported.md). No release has it in this form.

**How it showed.** The reporter's region was cut off just as a relay of the majority lost its disk. In 2 of 15 such cuts, meetings that began on the majority within a second of it were never reported.

**Cause.** The reporter's last look waited 1.5 s for relays that no longer answered, and dated its events after that wait. Notes that are older than the book's last event are skipped, and the majority's first ones were.

**Fix.** Events are dated by when the relays were asked.

The tester's script then lost no meeting in 15 cuts.

**Wrong guess.** Dating the whole look so would also have shortened the 2 s for which a missing source is awaited.

**Cost.** After a slow look, an event's timestamp can be up to 1.5 s earlier than before.

**Test.** `TestAMeetingThatBeginsDuringTheReportersLastLookIsReported`.
