# A blocked log stopped the whole relay

**Found by.** The review of the release at cb3363e.

**Showed:** with standard error on a full pipe, the next line stopped forwarding, signalling and `/healthz`. A pipe whose reader had gone ended the relay by SIGPIPE.

**Cause:** lines were written by whichever goroutine logged them, the main loop too.

**Fix:** lines go to a queue with a writer of its own, which waits out a full disk. Beyond 4 MiB only records of visits are taken, and the rest are counted as `dropped`.
Those records may never be dropped, so at 64 MiB the relay refuses new sessions instead. SIGPIPE is ignored.

**Tests:** `TestARelayWhoseLogIsNotReadGoesOn`, `TestARelayOutlivesTheReaderOfItsLog`, `TestARelayWithAFullLogBeginsNoVisit` and `TestALogThatIsNotWrittenLosesNoVisit`.

**Cost:** a crash loses the lines that are queued. A relay that stops with records unwritten frees its ports, but exits only when they are written, or at a second signal.
