# With two providers, a removal was acknowledged and did not hold

**Found by.** A review of the fixes to tokens, rulings and webhooks.

A provider's user has [two names](bug-two-providers-share-subjects.md), and three places went by one.

| Showed | Fix | Test |
|---|---|---|
| A ruling lost to an earlier one under the other name, from a clock that was ahead. | It is dated after both. | `TestARulingOverrulesAKnownOneUnderItsHoldersOtherName` |
| Hosts saw somebody as removed who had been readmitted by their `sub`. | The list reads both names. | `TestHostsSeeAReadmissionUnderTheSub` |
| A session was renewed with the cluster's own token for the `sub`, which then could not resume it. | Such a renewal is refused. | `TestATokenThatRenewsASessionCanResumeIt` |
| The first two stayed for a full name of over 128 bytes, which is a hash. A review of this fix's limits took that up. | The hash is matched with the subs that the meeting's rulings name. | `TestAHashedFullNameIsMatchedWithItsSub` |

**Cost.** A ruling on a name of 64 characters, or a list with one, takes a pass over the meeting's rulings.
