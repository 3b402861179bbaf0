# A leave waits for a lull in rulings

**Found by** [the outside check](twelfth-check.md). During about 40 rulings a second, [leaves](joining-and-leaving.md) took 20 and 43 s. With lagging trunks too, they had not ended after 60 s.

**Cause.** A replica's proof was that its digest equalled the leaver's. Each new ruling voided all proofs of its partition, and a replica gave none while it was syncing.

**Fix.** A leaver tells no issuer that it has saved a ruling, so new ones void nothing. It walks a replica's table, and each ruling that it held must be listed there, or lie in the rest that both have alike. The replica sends the last page once it has synced.

Equal digests at one instant would not do across a trunk, where some ruling is always on its way.

**Cost.** A leaver's disk no longer counts towards a ruling's majority. A replica of an earlier release still needs a lull.

**Shown by** `TestARelayLeavesInAStreamOfRulings`, `TestARegionsLastRelayHandsOverWhatItAloneHasInAStreamOfRulings` and `TestARelayThatIsLeavingCountsAsNoDisk`.
