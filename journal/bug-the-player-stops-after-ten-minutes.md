# The player stopped for good after ten minutes

A tester of the clients watched a live recording from its start. Near its end the page said "Loading…" until the next seek.

**Cause.** The player left it to the browser to evict played sound. Chromium's buffer filled, and each `appendBuffer` threw `QuotaExceededError`. It seems to fail when the last append lies behind the playhead.

**Fix.** The player removes sound that is far from the stretch that it holds, so the buffer has about a minute.

**Cost.** None: it fetched a stretch again after a seek before too.

**Test.** `TestARecordingPlaysAndSeeks` checks that far sound is let go. The tester's case stuck at 10:15 before, and now plays all its 15 minutes.
