# After a removal was taken back, one crash gave `no_quorum`

**Found by.** A tester of [the fix for a removal and a restart](bug-a-move-waits-for-good.md), which caused it. It was in no release.

**Showed.** One relay of three left the file and came back, or only one relay was given the shorter file for a while. Later one relay crashed.
Six sessions of six got `no_quorum` for as long as it was down, with the other two ready.

**Cause.** Nothing ended a pledge. The member went on waiting for its partner before each answer, so it was silent while that one was down. The cell was whole again, so the session never moved.

**Fix.** A member withdraws its pledges when its file has the whole cell again. Each binds it until the partner has answered that it will restore that record no more.
Dropping it unasked would let the partner restore an older copy after a rollback. So would a pledge that arrives after its withdrawal, and the partner ignores such a one.

**Tests.** `TestASessionSurvivesAnyCrashOnceARemovalIsTakenBack`, `TestAPledgeBindsUntilThePartnerHasItsWithdrawal` and `TestAPledgeThatArrivesAfterItsWithdrawalRestoresNothing`.
The seeded ones are `TestSimulationOfRemovalsThatAreTakenBack` and `TestSessionsThroughARemovalThatIsTakenBack`.

**Cost.** One more kind of message, which goes only to a relay that has taken a pledge. If the partner is already down when the third comes back, the refusals last until it is up or out of the file.
