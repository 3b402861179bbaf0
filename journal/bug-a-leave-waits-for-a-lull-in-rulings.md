# A leave waits for a lull in rulings

**Open.** While callers of the API made about 40 rulings a second, [leaves](joining-and-leaving.md) took 20 and 43 s. With lagging trunks too, they had not ended after 60 s.
Nothing is lost, and the log names the rulings as what is awaited. [The outside check](twelfth-check.md) shows it in `members-new`.

**Cause.** A replica's proof is that its digest equals the leaver's. Each new ruling in a partition voids all proofs for it, and a replica gives none while it is syncing.

**What to build.** Proofs could cover only what the leaver held when it began, as a stream's do. Issuers must then stop counting a leaver's disk, also those whose roster is old.

**Shown by** `TestARelayLeavesInAStreamOfRulings`.
