# An expired recording came back as `incomplete`

**Found by** a tester of the fixes to recordings, by reading. After `keep_days` was raised, each recording that the lower number had deleted was listed again, with all of it `missing`.

**Cause.** The ledger notes each recording for good, and expiry was only worked out from the present setting.

**Fix.** Whoever removes an expired copy or folder says so in that note. A recording with such a note is listed only while a copy is found, and a holder that keeps its copy takes the mark off.
Expiry is not written as a deletion, or one relay with a wrong file would destroy every copy.

**Cost.** None in rulings, since the note is replaced.

**Tests.** `TestAnExpiredRecordingStaysGoneWhenKeepDaysIsRaised`, and `stays_expired` of `TestABucketIsTrustedOnlyOnProof`.
