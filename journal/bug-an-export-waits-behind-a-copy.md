# An export of activity had no answer in 4 s

**Found by** `tools/recorder`, twice, 25 s or more after the last fault. In both runs recorders had lost their disks, and were being refilled.

**Ruled out.** The logic of activity. On 400 seeds of crashes and lost disks on virtual time, with no trunk's queue, every export was answered within 1.5 s.

**Likely cause.** All that waits behind media on a trunk shared one queue of 256 datagrams, which dropped at its tail. A recording's copy can keep that full. An export asks every relay through it, waits 3 s for those that stay silent, and then fetches through it too. The two sightings were not reproduced.

**Fix.** Each kind of datagram has a queue of its own, and they take turns (`link/bulk.go`). The kind is the payload's first byte, so nothing changes on the wire. Beside a flood on a trunk of 2 Mbps, 3 of 50 small datagrams came before, after up to 1.1 s. Now all come within 29 ms (`TestAFloodOfBulkHoldsUpNoOtherFlow`).

**Not chosen.** Sending the questions ahead of media. Their answers grow with the meeting, and a thin trunk would lose pictures to an export.
