# After a stall of an encoder's line, its sound was half a second late

A tester of the fixes to `ingest` stalled an RTMP line for 3.3 s. The sound was then 0.5 s behind the picture for 20 s. Stalls of 2.8 or 3.55 s showed nothing.

**Cause.** The home delays a voice by how much longer its picture takes from capture. It reads capture times from sender reports, and keeps each track's least transit. The Go client's report ties its last timestamp to the present. When one fell inside the burst that follows a stall, the rest of the burst seemed to arrive seconds before it was captured. The least transit took that at once, and gave it back at an eighth of real time.

**Wrong guess.** That `ingest` paced the tracks apart. It sent them in step.

**Fix.** No packet lowers the transit below that of the report which dates it.

**Cost.** None found. A report that the line has held up keeps the transit from falling until the next one.

**Test.** `TestAReportInTheMiddleOfABurstDelaysNoLaterSound`. The tester's case was within 0.11 s in three runs.
