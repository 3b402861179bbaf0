# A silent region's clients fill the next ones

**Found by.** `outages/region-into-full.yaml`, where 120 displaced clients need the spare room of three regions. The last of them played after 3.2 to 3.4 s.

**Cause.** The third region takes a client after 1.7 to 1.9 s. Earlier arrivals have just had their keyframes, which are in the cache. But a client with no marks might have had those from its last relay, so it waited up to a second for the next.

**Fix.** A join says in `quiet_ms` how long the client has had no packet at all. It cannot have had one that its source's home dates within that time, so it starts from the cache. A join that is delayed only makes the relay more careful.

| In the simulator | Breaches of `resume_3s` | Seeds |
|---|---|---|
| Before | 275 | 12 of 12 |
| With `quiet_ms` | 0 | 0 of 12 |

**Wrong guesses.** We took the search for the cause. Sending a region to the end of the round at its first `full` spared a quarter of the breaches, and the next idea was to report room across trunks.

**Cost.** One more field, which older relays ignore. A client that sends neither it nor marks still waits.

**Tests.** `TestAMovedViewerStartsAtACachedKeyframeOnlyFromItsTimeWithNoMedia`, and the scenario among the simulator's regressions.
