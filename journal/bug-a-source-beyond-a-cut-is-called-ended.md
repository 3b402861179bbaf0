# A live source beyond a cut is called ended

**Open.** Found by a tester of the promises, on real processes, 3 times of 3.

**How it shows.** A viewer resumes in a region that is cut off, and that has not carried the meeting. It is told `source_unknown` of a live source. In a region that has carried the meeting it is rightly told `source_unreachable`.

**Cause.** By the code, a slot says `source_unknown` of any source that the directory has lacked for 500 ms (`subscribe/status.go`). A shard hears of a cut only with a listed source.

**The fix that is left.** The cascade tells shards while relays are out of reach, and a source that was never listed is `source_unreachable` meanwhile. That was not tried, and no test shows the bug yet.
