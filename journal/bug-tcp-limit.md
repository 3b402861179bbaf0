# One client kept 200 ICE-TCP connections

**Found by.** The review of the release at cb3363e.

The limit is 8, and the oldest idle one makes room. A closed one stayed in the client's list until its reader had noticed, so all that arrived in one turn closed the same one.

One that is closed, or fails its check, now leaves the list at once. It costs nothing.

**Test.** `TestAClientKeepsAtMostEightTCPConnections`.
