# A test's S3 store lost its ports

CI found it, and refused about 130 fixes for it: `TestABucketIsTrustedOnlyOnProof` gave up waiting for SeaweedFS.

**Cause.** The test asked the system for eight free ports, closed them, and told SeaweedFS to use them. SeaweedFS takes seconds to bind them all. Meanwhile the system gave the same numbers to other sockets. Under the race detector each of 13 subtests starts its own store, which made a rare race common.

**What failed.** The store had twice not started in scripted cases. Both were rerun, and nobody read its log, which the test threw away.

**Fix.** The ports come from package `ports`, as relays' do: below those that the system hands out, and locked against other tests. A test that fails prints the store's log.

**Test.** Of 112 stores, started 14 at a time on three cores, 11 died of "address already in use" before, and none after.
