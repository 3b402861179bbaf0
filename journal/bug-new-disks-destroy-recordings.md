# Replacing disks one by one destroyed recordings

A tester of the operator's tools emptied each holder's disk in turn, and waited for `status` each time. None of 23 pieces was left.

**Cause.** Readiness and `status` knew nothing of recordings. The other holder looked at its peers only every 30 s, so it could miss a quick restart.

**Fix.** A relay that starts greets all others. They forget what it said before, and answer that they owe it something until each recording that it held has two whole copies. It is not ready until then, and `status` fails for any recording with fewer.

**Cost.** A relay with a new disk is unready for as long as its recordings take to copy.

**Test.** `TestARelayWithANewDiskIsReadyOnlyWhenItsCopyHasBeenMadeAgain`.
