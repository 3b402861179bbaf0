# After a restore, viewers were told that recordings had been deleted

**Found by** a tester of the operator's tools. The meeting had been ended once since the backup, and then recorded into the bucket. New tokens got 410 for that recording.

**Cause.** The restored ledger lacked the ending, so new tokens named a generation below the recording's, and counted as an earlier meeting's.

**Fix.** A token of the present generation opens a recording of a later one, if it was issued after that one began. Tokens that the lost ending had voided stay shut out.

**Test.** `outlives_an_ending` of `TestABucketIsTrustedOnlyOnProof`.
