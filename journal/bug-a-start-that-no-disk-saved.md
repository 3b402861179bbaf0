# A start that no disk has saved comes again after a crash

**A limit,** and no fix is possible without a worse loss.

**Found by.** A tester of the promises, once: every disk failed, and then all relays crashed.

**Shows.** The webhook gets `meeting.started` twice, under two ids, with no end between. If the clients do not return, the meeting gets no end.

**Cause.** While most disks fail, an event is posted once every relay has it in memory. A crash of all relays forgets that.

**Proof.** After the crash, the relays have the same disks whether the meeting was running, had ended, or had never begun. A client that then comes may go on with a reported meeting, or begin another.
The first needs the old id or no event, and the second a new id.

**Tried.** To post nothing until a majority has saved it. The start then comes once. But full disks stop all events, and the restart that mends them loses every meeting that has ended meanwhile.
`TestEventsComeThoughNoDiskWorks` and `TestAMeetingThatNoDiskHasSavedIsNotLostInACrash` fail, so it was not kept.

**Shown by** `TestAStartThatNoDiskHasSavedComesAgainAfterACrashOfAll`.

**Closed.** What is left lies outside what [the fault model](../docs/promises.md#the-fault-model) assumes of disks. Its test is no longer marked, and checks what the manual says.
