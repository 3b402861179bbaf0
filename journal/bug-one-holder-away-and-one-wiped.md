# With one relay cut off and its partner's disk lost, reads gave no warning

**Fixed.** The spreadsheet now warns of even one (`TestASpreadsheetWarnsIfOneRelayIsAwayAndAnotherHasLostItsDisk`).

**Found by** a tester of the promises. Two relays acknowledged a post and a removal in a cut. One came back with an empty disk while the other stayed away. `GET .../removed` said false, and named nobody `unreached`.

**Cause.** Two disks have whatever is acknowledged, so one absent relay was taken to hide nothing.

**Fix.** Reads of rulings name even one (`TestAReadNamesEvenOneUnreachedRelay`). The export as JSON always did.

**What had stayed.** The spreadsheet had its warning only with two or more. With one, every export beside a dead relay would get a row that is nearly always wrong. Nothing is lost, and the post is there once that relay is back.

**Not tried.** Having each relay say whether it has lost its disk since the absent one was last in reach.
