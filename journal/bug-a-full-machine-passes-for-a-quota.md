# A machine that filled at once passed for a quota

**Found by.** Stopping a small run of the lab, to trace [the full-size run whose shaper stood for 3.8 s](sixth-check.md#the-all-hands).

**How it showed.** As twelve relays woke together, one found a quota of 0.06 cores that was not there, and gave up all tiles for half a second. Without a quota a relay may stop no picture.

**Cause.** Two stops in a row on a beat of 100 ms were proof of a quota, unless earlier stops had come off the beat. One wait for a core in five ends on the beat by chance, and a machine that has only just filled has no such past.

**Fix.** Stops that were spent on a run queue, for three quarters of their sum, need six beats. A kernel may count a real quota's stops so, and two are still enough if the relay's control group had a quota at its start.

**What failed.** At first one stop that was half spent so was enough. On a busy machine, seven throttled relays then found their quotas over 0.5 to 0.8 s, against 0.2 to 0.35 before. It is now 0.25 to 0.6. Each is three runs.

**Tests.** `TestAMachineThatFillsAtOnceIsNotTakenForAQuota`, in which 7 of 200 seeds failed, and `TestAQuotaWhoseStopsCountAsWaitsIsFound`.

**Cost.** A quota that is set later, or on a group that the relay cannot see, is found up to 0.4 s later.

## The standstill itself

With 12 relays and 580 attendees, we stopped every process, every relay, or the shaper alone, for 3.8 s. Each run had about 5,000 violations of `resume_3s`, one for each picture, since the lab is not told of such a fault and nothing can play during it.
The pictures that the reports name were back 0.2 to 0.8 s after it, and no promise without a deadline broke. After a stop of 1.5 s, a fifth of the pictures took 1.5 s more, and the shaper's stop had four resumes refused while their cell was out of reach.
No last mile overflowed at this size, so that part of the full-size run is not explained.
In the simulator, `TestAStandstillOfTheWholeCluster` pauses or isolates all relays for 0.4 to 5 s as a declared fault. None of 400 seeds broke a promise.
