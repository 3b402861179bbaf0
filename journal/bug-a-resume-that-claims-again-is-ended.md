# A connected session was ended when a long cut healed

**Found by.** A review of the fix for [long outages](bug-sessions-end-after-a-long-outage.md), with a seeded test of reloads in cuts. It showed in 8 of 2,000 seeds.

**Cause.** A resume goes on though its record has run out only if it has waited for its cell. That wait was counted from its latest claim.
A resume claims again if its majority's answers span the cut, or if it is led to a moved record.

**Fix.** The wait counts from the resume, or from the last time that a majority confirmed it.

**Tests.** `TestAResumeWhoseAnswersSpanALongCutGoesOn`, `TestAResumeThatIsLedToACopyAfterALongCutGoesOn`, and `TestSessionsThroughReloadsInCuts`, which passed 6,000 seeds once.

**Cost.** None known.
