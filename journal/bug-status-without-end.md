# A relay's status never ended

**Found by.** The review of the release at cb3363e.

A status ends when its source leaves the view, so a relay forgot it then. But the two do not always agree on the view. A follower's stage changes with the floor, and its slot only with the keyframe.
A status can also cross two views on its way.

- A relay now remembers the last 128 sources that lost their place while under a status. When one gets a slot, its status or the end of that is stated anew.
- The other way round, a follower that named the last speaker during that wait had dropped a status which still held. It is now told again.
- `full` and `rate_limited` on a sender's own source had no end at all. They now end when the source is listed, and after 5 s within the rate.

**Cost.** A client may get the end of a status that it had already dropped.

**Tests.** `TestAStatusEndsWhenItsTileBecomesAFollowersStage`, `TestAStatusEndsWhenItsSourceReturnsToTheView`, `TestAStatusIsToldAgainWhenAFollowerKeepsTheLastSpeaker`, `TestASendersOwnStatusEnds`.
