# A host who ended the meeting in a failover was told that it had failed

**Found by.** A tester of the two clients.

**Seen.** The meeting ended, and the call rejected with `meeting_ended`, in both clients. So the host never learnt which relays lacked the ending.

**Cause.** Clients repeat a request on the next relay's answer, before the join's own reply. The ending closed the host's connection, which refused that join at once.
The client hung up at the refusal, before the ending's acknowledgement came.

**Fix.** The relay refuses such a join at its farewell, which already waited for the replies to a host's rulings.

**What remains.** If the first relay spreads the ending and dies before it replies, no relay admits the host again. The call then still rejects with `meeting_ended`, which is true.
The page now says then that servers may be out of reach.

**Tests.** `TestAHostWhoEndsTheMeetingInAFailoverLearnsWhichRelaysLackThat`, in Go and in Chromium, and `TestAHostIsToldWhenNoRelayCanSayWhoLacksAnEnding`.

A tester of this fix also got `meeting_ended` for an ending that was made within 5 ms of the start of a drain. That is [another bug](bug-a-drain-loses-the-reply-to-an-ending.md).
