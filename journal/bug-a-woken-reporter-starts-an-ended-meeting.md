# A reporter that woke from a pause started a meeting that was over

**Found by.** A tester of [the fix for files in another order](bug-files-in-another-order-stop-webhooks.md), which caused it.

**Showed** in 2 of 10 pauses of 11 s. The receiver got a whole second meeting, under new ids.

**Cause.** The woken relay took office again with the newer book, and compared that with what it remembered of the meetings. The others were still nudging its stand-in, so it did not ask them.

**Fix.** Each new term begins by asking every relay.

**Test.** `TestAReporterThatWakesStartsNoMeetingThatEndedMeanwhile`.

**Cost.** One full answer from each relay whenever the relays in reach change.
