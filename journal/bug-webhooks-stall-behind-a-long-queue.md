# Webhooks stalled for good when the reporter restarted behind a long queue

**Found by.** The review of the release at cb3363e.

**Showed:** with 8,000 events waiting and relays 160 ms apart, no event ever came again.

**Cause:** the whole book had to arrive in 2 s, at 16 datagrams a round trip. Behind that limit were two more: an answer was kept for 5 s, and could have 2.2 MB.

**Fix:** a fetch is given up only after 2 s with no piece. An answer is kept while it is asked for, and may have 36 MB. A deputy fetches in the background.
It gets only the events that it lacks as long as they are in the queue, where more than 1,024 used to mean the whole book.

**Test:** `TestAReporterThatRestartsBehindALongQueueReportsAgain`.

**Cost:** a new reporter sees nothing while it fetches, which takes about a second for each 100 kB at that distance.
