# A recording lacked a caption from just before its stop

**Found by** a tester of the operator's tools, who posted two captions 0.1 s apart, and stopped at once. Only the first was kept.

**Cause.** A recorder gets captions as attendees do, in batches 0.4 s apart, and left with no last batch.

**Fix.** It listens for 0.6 s more, and takes what was posted before the stop.

**Cost.** A recording is ready that much later.

**Test.** `TestACaptionFromJustBeforeTheStopIsKept`.
