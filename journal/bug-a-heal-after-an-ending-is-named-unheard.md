# A heal after an ending can be named as unheard

**What still happens.** A meeting is ended, and recorded anew, while a speaker's relay is beyond a partition. The new recording is `ready`, but warns that 4 s around the heal may be unheard on that relay. No sound that it should have is missing.

**How it was found.** Seed 14013650 of the seeded test, one of about 14,600. It showed on 14 of 88 tries.

**Cause.** Not traced. We think that the recorders see the speaker's voice listed at the heal, just before the ending closes that session, and take its silence for a break.

**Test.** `TestAHealAfterAnEndingNamesNothingAsUnheard` is marked as expected to fail.
