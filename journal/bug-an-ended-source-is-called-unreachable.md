# A source that ended as its relay hung was called unreachable

**Found by.** A tester of [the fix for sources beyond a cut](bug-a-source-beyond-a-cut-is-called-ended.md), on real processes. No release had it.

**How it showed.** A sender's relay hung, and the sender left by way of another. Its viewers kept `source_unreachable` for as long as the relay hung.

**Cause.** A shard took any source that went while it was out of reach for one that had expired.

**Fix.** The cascade says whether a source's home or a host has ended it, and office relays pass that on.

**Tests.** `TestASourceThatMayBeBeyondACutIsNotCalledEnded` failed before, in its new case. `TestATapIsToldWhetherASourceOutOfReachHasEndedOrOnlyExpired` has the cascade's part.

**What stays.** If only the hung relay heard of the end, no other can tell it from a cut.
