# Staging the holder of one of the cluster's own tokens staged a provider's user with that `sub`

**Found by.** A review of the fixes to tokens, rulings and webhooks.

**Cause.** [Full names](bug-two-providers-share-subjects.md) told two providers' users apart. The cluster's own tokens kept bare names, as did a connection from before the second provider was added.
A ruling on a bare name means all who have it, since stored rulings and the API's callers mean that.

**Fix.** With several providers, nobody goes by a bare name. An own token's holder is `trunkline#SUB`, and the reload that adds the second provider has every client resume.
Both names count whatever the number of providers, so a change of it lets nobody back in. A session is still held under the bare name, so it resumes on a relay of an earlier release.

**Rejected.** Letting a bare name reach no provider's user would let the removed back in at an upgrade. A flag on the ruling would leave hosts with two rows of one name, or with old pages that do not send it.

**Tests.** `TestStagingTheHolderOfAnOwnTokenStagesNoProvidersUser`, `TestRulingsOnTheHolderOfAnOwnTokenHoldAsProvidersComeAndGo`, `TestASecondProviderGivesThoseWhoArePresentTheirFullNames`.

**Cost.** With several providers, own tokens' holders change names in the API, webhooks and visits, and a relay of an earlier release does not obey a ruling on the new name.
That one reload interrupts each client as a failover does, and ends WHIP and WHEP sessions. No provider may be called `trunkline`.
