# Staging the holder of one of the cluster's own tokens stages a provider's user with that `sub`

**Found by.** A review of the fixes to tokens, rulings and webhooks.

**Open.** `TestStagingTheHolderOfAnOwnTokenStagesNoProvidersUser` in `internal/signal/issuers` shows it.

**Cause.** [Full names](bug-two-providers-share-subjects.md) tell two providers' users apart. The cluster's own tokens keep bare names, as does a connection from before the second provider was added.
A ruling on a bare name means all who have it, since stored rulings and the API's callers mean that.

**Rejected.** Letting a bare name reach no provider's user would let the removed back in at an upgrade. A prefix for own tokens would rename everybody in the API and webhooks.

**What a fix needs.** A ruling must say whether it means the name's own holder alone. That is a new field in the rulings' log and in a host's request. It has not been built.
