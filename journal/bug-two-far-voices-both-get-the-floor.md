# Two who begin to speak together, far apart, both get the floor

This is open for round trips of over 140 ms.

**Found by.** A tester of the core, on real relays.

**How it shows.** Ada begins, and Bo 60 ms later in another region, a little louder. Ada has the floor for 0.15 s, where 1.5 s are promised, and then Bo. All relays agree in the end.

**Cause.** Ada's relay claims before it has heard of Bo. Bo's knows of Ada, finds Bo louder, and claims before her claim has come. The newer claim wins.

**Fix.** A voice that knows of a rival waits a round trip for that one's claim. The wait ends at 160 ms, since a speaker must also have the floor within 0.5 s, and speech takes 240 ms to tell from a cough.

**What failed.** A limit of 240 ms mended round trips of up to 220 ms, and all six tries at 160 ms on real relays. But a tester of the fix then measured 0.50 to 0.57 s for the floor.

**What is left.** Beyond that, one of the two promises has to give. Letting the older claim win would only move the short turn to Bo's region.

**Cost.** When two begin together in a cluster with long trunks, the floor moves up to 40 ms later.

**Tests.** `TestOfTwoWhoBeginTogetherOneClaimsTheFloor`, and `TestOfTwoWhoBeginTogetherFarApartOneClaimsTheFloor`, which is expected to fail.
