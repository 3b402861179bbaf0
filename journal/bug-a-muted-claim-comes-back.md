# A speaker who was muted as she moved took the floor at a later move

**Found by.** A tester of the fixes for the floor, with random faults on real relays.

**How it showed.** The speaker's relay was paused, and a host muted her camera while she moved. The floor was vacant, and stayed so when she was unmuted. At her next move she had it again, with no claim.

**Cause.** A client keeps its claim through a `floor` that comes before its media is up, so as to restate it. The restated claim did nothing for a muted camera, so no later `floor` ended it.

**Fix.** Both clients drop the claim when `standing` mutes its source or puts them in the audience.

**Ruled out.** Dropping it when the source is `gone`. A relay can say that of a source whose sender is only moving.

**Tests.** `TestAClaimEndsWhenItsSourceMayNotBeSent` in `internal/clientcore`, and `web/test/claim.test.js`.

**Cost.** None.
