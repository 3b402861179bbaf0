# After a short power cut, the webhook was told that a meeting had ended

**Found by.** A tester of the promises, in the last release too.

**Showed.** Three relays lost power. Two were back in 1 s, and the third in 12 s. A meeting with no source got an end and a new start, though its client resumed as soon as it could.

**Cause.** A stay that a restart had cut got its 5 s from that restart. But the relays admitted nobody until the third was up.

**Fix.** Each relay tells the reporter for how long it has been unready since its start. Those stays get that much longer, up to 30 s.

**Test.** `TestAMeetingDoesNotEndWhileRelaysThatHaveBootedAdmitNobody`.

**Cost.** A meeting that did end in such an outage is reported that much later. A relay of an earlier release counts as ready at once.
