# For a moment after a heal, answers lacked what the other side had acknowledged

**Found by** the recorded check, on a relay that had restarted with an old disk. A tester of the promises then saw it at a plain heal.

**Showed.** For about 0.3 s, `GET .../removed` denied a removal and named nobody `unreached`. An export lacked a question as the only two relays that had it restarted.

**Cause.** `unreached` said who had no path, and not with whom the relay had caught up.

| Case | Fix | Test |
|---|---|---|
| A ruling, the set-up or the access list | The relay asks all for the register's version, and fetches the meeting from one that is ahead. | `TestNoAnswerAtAHealLacksWhatTheOtherSideAcknowledged` |
| An export's generation | The same, and each relay names the generations that it keeps. | The same |
| An export's items | A relay named only the stream of its present start. It now names all that it holds. | `TestAnExportHasWhatOnlyRelaysThatHaveJustRestartedHold` |
| A relay that does not answer an export | It is named `unreached`. | `TestAnExportNamesTheRelaysThatHaveNotAnsweredIt` |

**What failed.** The tester saw exports at rest name a whole region `unreached`. The question and its answers wait behind media on each trunk, and had 0.7 s. They now have 3 s while their relay is in reach, and are repeated less often (`TestAnExportWaitsForAnswersThatASlowTrunkHoldsUp`). Every relay also named every stream. Each now leaves to its region's first replica those that this has too (`TestARegionNamesEachStreamToAnExportAtMostTwice`).

Another tester took an issuer out of the file and restarted one relay. That waited for good for a version under a name that it no longer knew. An answer now gives the name too (`TestAReadDoesNotWaitForARulingUnderAForgottenIssuer`).

**Cost.** Those reads take a round trip to the farthest relay, and 1.5 s while one hangs. They get 503 if a later ruling cannot be fetched in as long again. Relays of earlier releases name no version, and only their own stream.
On trunks of 500 kbps, with four callers that export each second, a tester measured 0.8 to 1.3 s for an export, up from 0.3 to 0.5 s. Closings took 0.8 to 2.5 s, up from 0.5 to 0.9 s. Three exports in seven runs named a healthy relay `unreached`. One run at 1.5 Mbps showed no difference.
