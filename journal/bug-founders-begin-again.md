# Empty disks begin a second cluster beside the first

**Found by** a tester of the operator's tools, who emptied the founders' disks while another region ran. In 3 of 7 rounds a removed person got in.
The ledger's own comment admitted a second way: most of a file's relays start empty, while the rest are out of reach.

**Cause.** Both took silence for a new cluster. Members told only [the file's relays](bug-the-files-relays-begin-again.md) of themselves, and founders waited for nobody.

**Fix.**

- A first start needs the word of every relay of the layout. `/readyz` names those that it misses, and `recover` does without them.
- While a region has no relay in reach, members tell its last addresses, and those at which they joined. Founders wait 3 s for that.

At first each relay went round all others, and 75 relays took over a second to begin. Now a few of each region ask all at once, and the rest have it from them.

**Cost.** A new cluster serves only once all its listed relays have run together. Founders take 3 s longer. If every member is down or cut off for those 3 s, [they still begin again](bug-the-files-relays-begin-again.md).

**Shown by** `TestFoundersWithNoDisksBeginNoClusterBesideAnotherRegion`, `TestEmptyDisksWaitForAllOfTheFilesRelaysOrForRecover` and `TestWhoIsCurrentAfterAColdStart`.
