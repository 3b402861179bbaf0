# A token that an ending had voided opened a later recording

A tester of recordings read two ways from the code, and tests showed both: a token from a fast clock, and a recording that was started beyond a cut from the ending.

**Cause.** The check left out the ruling by which an ending voids tokens that are dated after it. And a recording kept the generation that its first relay knew.

**Fix.** The check reads that ruling, for recordings of the present generation. The ledger keeps no earlier one. A live recording follows the meeting's generation.

**Test.** `TestATokenFromAFastClockThatAnEndingVoidsOpensNoLaterRecording` and `TestARecordingThatIsStartedBeyondACutFromAnEndingIsTheNextMeetings`.
