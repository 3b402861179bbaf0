# A bucket kept the first end of a recording that was started again

A tester of recordings stopped one on one side of a cut, and started it on the other. All that followed the first stop was lost when the relays dropped their copies.

**Cause.** The bucket's end had no version, so the earlier one always won. Only what lay before it was compared.

**Fix.** The bucket's record has the same [account](the-account-of-a-recording.md) as a copy, with the version of its start. Readers prefer it only if no holder knows a later start. The time between the stop and the new start is not missing.

**Test.** `TestABucketIsTrustedOnlyOnProof`, "started again".
