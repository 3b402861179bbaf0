# After two faults in a row, a recording stayed `incomplete` with no disk lost

**Fixed.** `TestPlansThatOnceFailed` has it.

**Found by** [the seeded test](one-seeded-test.md). Time in which no relay recorded should be `interrupted` once all are back with their disks. It stays in `missing`, so an export needs `--partial`. The answer names too much, and hides nothing.

Two rounds of fixes took it from 15 seeds in about 11,000 to five. Those shrink to, or have, these faults:

| Seed | Faults |
|---|---|
| 101510 | The only relay is paused for 5 s as the recording starts, and loses power 2 s after it wakes. |
| 106586, 105412, 5467 | The region that starts the recording is partitioned or stopped within 0.4 s of the request, and a second fault follows. |
| 101811 | A partition and a pause, and then two of three relays are killed. |

**Causes.** A gap counted as `interrupted` only on the word of copies from before it, and after a late start there are none. Two special cases for that each missed a sibling.
Now the first copies vouch for any gap, if the ledger shows that they are the first, and every relay is there with a disk from before the start.

And a window that one copy only sought was passed on as lost. That copy was then dropped, and nothing took the mark back. Others now learn only what it seeks.

In seed 440 the ledger had a stand-in's note of its first piece, in a window that no account covered after a power cut, though the copies had its piece. Such a note no longer counts while every disk is there. A first try also passed over the note of a piece that no disk could save, which a test caught. Why the cover was lost is not traced.
