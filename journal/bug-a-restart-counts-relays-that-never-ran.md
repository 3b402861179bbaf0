# A relay that restarted counted relays that had never run

**Fixed** by [the gate](the-gate.md), which counts voters. The census below is gone. `TestRelaysThatHaveYetToStartOutnumberNoClusterThatRestarts` and `TestOnlyTheSideWithMostVotersTakesPostsAfterARestartOfAll` show both of its faults mended.

**Found by.** The developer who [stopped votes on the smaller side of a cut](bug-a-closed-poll-takes-votes-beyond-a-cut.md), which brought it in.

**Showed.** A large region was added to the file, and a relay restarted before that region ran. It took itself for cut off, and refused votes.

**Cause.** Which relays had been seen was known only in memory. A start counted all.

**Fix.** A relay that lacks a majority asks those in reach about the relays that it has not met. It leaves out any that another has known the cluster without, and has never met (`activity/census.go`).

**Not chosen.** A list on disk. It would do nothing for a new disk or for the first of the new relays, and an old disk would leave out relays that do run.

A saved list would be safe only if every relay on it is in reach, none has met another, and no disk is a copy. Otherwise relays that were down while a region started would take votes against it. That needs a further store, does nothing for an upgrade, and would spare only a refusal, so it was not built.

**What stays.** If all relays restart together, or are upgraded from a release that answers no such question, they count every listed one. That looks just like the smaller side of a cut, so they refuse votes until enough have started. `TestRelaysThatHaveYetToStartOutnumberNoClusterThatRestarts` shows it.
A tester found that [the API](bug-two-changes-on-one-version.md) then refused to go live too. It now counts only relays that some relay in reach has seen (`TestAShareCountsOnlyRelaysThatAreKnownToHaveRun`). So a side whose relays all restart together confirms changes as the greater would.

**Tests.** `TestRelaysThatHaveYetToStartOutnumberNoneThatRestarts`, `TestRelaysThatRestartOnTheSmallerSideTakeNoVotes`.
