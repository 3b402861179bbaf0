# A host who ended the meeting as a drain began got `meeting_ended`, and no acknowledgement

**Found by.** A tester of [the fix for endings in a failover](bug-ending-in-a-failover-is-refused.md).

**Cause.** The relay's `move` crossed the request. The client left for the next relay before the reply came, and that relay admitted nobody to an ended meeting.

**Fix.** Neither client leaves a relay that answers while that owes it the reply to an ending.

**Tests.** `TestAHostStaysOnADrainingRelayForTheReplyToAnEnding` and its like in `web/test/session.test.js`.

**A wrong guess.** That the relay also exited before it had replied. It waits for that already, which `TestADrainWaitsForTheReplyToAnEnding` now guards.

**Cost.** Such a drain waits for the reply, up to 2.5 s.
