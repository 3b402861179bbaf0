# Four answers to an operator left out their cause

**Found by** testers of the operator's tools, as leads.

| It showed as | Cause and fix | Test |
|---|---|---|
| Founders did not say which one had never started, and `recover` said to ask a member, though there was none. | Only the founding itself looked at who had applied. Each founder now names the rest, and says to start with fewer. | `TestFoundersNameTheOneThatHasNotStarted` |
| A relay that started on a full disk was `fetching sessions` for good. | Readiness ignored a store's failure. It now gives that. | `TestAStoreThatCannotSaveWhatItFetchesSaysSo` |
| `check --peers` exited 0 for a file that lists no relay. | No try had failed, since none was made. It now exits 2. | `TestAFileThatListsNoRelayProvesNothingOfThoseThatHaveJoined` |
| `drain --url` said that there is no such relay while the cluster was down. | It took silence for that. It now exits 1, and says that nobody answered. | The same |
