# With two providers, a removal was acknowledged and did not hold

A provider's user has [two names](bug-two-providers-share-subjects.md), and three places went by one.

| Showed | Fix | Test |
|---|---|---|
| A ruling lost to an earlier one under the other name, from a clock that was ahead. | It is dated after both. | `TestARulingOverrulesAKnownOneUnderItsHoldersOtherName` |
| Hosts saw somebody as removed who had been readmitted by their `sub`. | The list reads both names. | `TestHostsSeeAReadmissionUnderTheSub` |
| A session was renewed with the cluster's own token for the `sub`, which then could not resume it. | Such a renewal is refused. | `TestATokenThatRenewsASessionCanResumeIt` |

**Not covered.** A full name of over 128 bytes is a hash, which does not give its `sub`. Clocks still order a ruling on it against one on the `sub`, and the list reads the hash alone.
