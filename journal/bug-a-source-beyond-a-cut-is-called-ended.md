# A live source beyond a cut was called ended

**What still happens.** A listener who resumes in a cut-off region gets no notice of microphones that the region has never heard of.

**Open** for microphones.

**Found by.** A tester of the promises, on real processes, 3 times of 3.

**How it showed.** A viewer resumed in a region that was cut off, and that had not carried the meeting. It was told `source_unknown` of a live source. So was anybody once a cut had lasted for the 20 s of an entry's life.

**Cause.** A slot said that of any source that the directory lacked. A shard heard of a cut only with a listed source.

**Fix.** The cascade tells its shards, and office relays, while a relay is out of reach and may be running, and until entries have had time to come after the heal (`cascade/reach.go`).
Meanwhile a source that was never listed, or was last listed as out of reach, is `source_unreachable`.

**Tests.** `TestASourceThatMayBeBeyondACutIsNotCalledEnded` and `TestATapKnowsOfACutUntilTheSourcesBeyondItAreListed`.

**Cost.** While a relay is silent, an id that never was is `source_unreachable` too. The list of sources still holds only those that are confirmed.

**Still open.** A view names no microphone, so no `status` can name one that the relay has never heard of. Its listeners hear nothing, and are not told why.
`TestAListenerWhoResumesBeyondACutIsToldWhyItHearsNothing` is expected to fail. Four ways were weighed, and none was built.

| Option | Why not |
|---|---|
| Each resume names the microphones that its client knows | It is exact. But every move's join grows, and so does what a relay sends to an office relay. |
| Only a join at a relay whose `hello` has `apart` names them | It misses a listener on the greater side. |
| The relay goes by the join's `marks` | A browser's join has none, and they name only what has played lately. |
| A `status` with no source | Any silent relay would raise it in any meeting. If it came only when no microphone is listed, one local voice would hide it. |

The page would need words too: it shows no status of a microphone, and has no tile for a source that is not listed.
