# A stutter was taken for a quota, and clients went back to the relay that stuttered

**Found by.** The review of the release at cb3363e.

**How it showed.** A relay that was stopped for about 100 ms at a time gave its viewers up, with CPU to spare. In a cluster of two, clients left the sound relay for the one that had just woken.

**Cause.** Two stops on the beat show a quota, and one stop in five is on it by chance. Nothing disproved a quota but 2.2 s with no such stop.
And a relay that woke from a long stop greeted with the company that it had had before. One that stuttered counted itself, so it looked as good as a sound relay that was alone.

**Fix.** Stops off the beat count against a quota, and four end it. A relay that stutters, or has woken within 1.2 s, says that it reaches no relay.

**Tests.** `TestAQuotaThatWasChanceIsGivenUp`, `TestARelayThatHasJustWokenIsNoBetterPlaceThanAnyOther`, and the regressions `stutter-taken-for-a-quota-*` and `clients-return-to-a-stuttering-relay-*`.

**Cost.** A real quota on a machine that also stops the relay off the beat may be forgotten, and met again. A stranded relay's clients wait 1.2 s for a neighbour that has woken.
