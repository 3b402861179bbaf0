# A relay cut a large meeting's first viewer off as a slow reader

A tester of limits joined a meeting of 2,850 sources on a relay that had no other client in it. The connection ended after 520 kB, with no reply.

**Cause.** A shard that is new to a meeting sends a message for each source, all in one turn. The socket counted them as unread before it had offered any to the kernel, and excused only the longest single message. Seats come in the same way.

**Fix.** It excuses the most that was queued between two writes. Writing before judging was not enough in principle: away from loopback a new connection's kernel buffer is small.

**Cost.** A stalled reader can hold one turn's messages more.

**Tests.** `TestWhatHasNotBeenOfferedToAClientIsNotUnread`. `TestStalledReaderIsCutOffAlone` still holds.
