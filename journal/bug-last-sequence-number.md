# A relay spins for ever when a stream's numbers reach 2³²−1

**Found by.** The review of the release at cb3363e.

**How it showed.** A microphone whose numbers step by 256 got there in 42 minutes, within all limits. Its relay then never ended its turn. A picture did the same to a relay that replayed it.

**Cause.** Three loops ran while `seq <= newest`, which always holds at the last number. Five sums of a number and a step wrapped there too.

**Fix.** A stream's cache never takes the last number, and one that a neighbour names is read as the one before. So every number in the cascade has a successor, and the last is never passed on to an older relay.
The two larger steps are compared without a sum. The edge keeps an honest feed from getting there.

A sibling: each packet of an unfinished frame had the whole frame looked through again, up to 8,192 packets. The stream now remembers how far it has looked.

**Tests.** `last_seq_test.go` and `TestEachPacketOfAnUnfinishedFrameIsLookedAtOnce`, in `internal/backbone/cascade`.

**Cost.** One packet in 2³².
