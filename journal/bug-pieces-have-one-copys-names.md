# A holder's restart or crash stopped playback and exports

A tester of the player restarted a holder, and all six viewers of its region stood on "Loading…" for 10 minutes. A tester of recordings killed one during an export, which failed.

**Cause.** Each copy has its own names for its pieces, and each relay stayed with one copy. Neighbours that had settled on different ones refused each other's names. An export read the index once.

**Fix.** A relay asks every holder for a name, by its hash. If a piece's owner in the region fails, the viewer's relay tries by itself. An export gets the index again and begins anew, up to five times.

**Cost.** While neighbours read different copies, a piece can cross a trunk once for each.

**Test.** `TestNeighboursServeEachOthersPiecesAfterAHoldersRestart`, and the exports in `TestAReaderGetsADamagedPieceFromTheOtherCopy`.
