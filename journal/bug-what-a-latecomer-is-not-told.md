# Three answers that misled after a meeting

**Found by** a tester of the clients, as leads. Each was then shown by its test.

| It showed as | Cause and fix | Test |
|---|---|---|
| A lobby that was hidden through the meeting never offered its recording | It asked for the list when it opened, or saw a recording under way. It now asks at the ending too. | `TestALobbyThatWasHiddenThroughTheMeetingOffersItsRecording` |
| With an expired token, "Watch from the start" said to try again | Every failure had the same words. A refusal now gives its reason. | `TestALinkThatExpiresKeepsItsHolderInAndLetsNobodyElseIn` |
| `trunkline report` counted one person for an all-hands | Somebody joined an hour after it, and so made the latest occurrence. That is as the manual says, but only the HTML page named the others. The command now does too. | `TestAReportIsWrittenAndDeletedFromTheCommandLine` |

**Not mended.** A hidden lobby misses a recording that has stopped, until the meeting ends or the page is reloaded.
