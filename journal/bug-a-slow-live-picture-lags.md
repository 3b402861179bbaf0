# A live feed with few pictures runs behind its sound

**Open.** Found by the developer of `ingest`'s fixes. At one picture a second, the picture is 5 s late. A feed that stops sending pictures never shows its last five.

**Cause.** ffmpeg holds five frames, however slowly they come: three in its decoder's threads, one to deinterlace, and one more that is not traced. Sound waits a second at most for its picture. Files are read ahead, and are not affected.

**What was tried.** Threads by slice left two frames held, and no deinterlacer left one. So neither mends it. Most encoders make one slice, so the first also decodes on one core. That took 0.37 of a core for 1080p60 at 12 Mbps, so a 4K60 feed that plays today would probably fall behind. Both were undone.

**On going live.** A feed that rests has no picture for up to 11 s. Its repeats keep their old date, so the home takes them for the rehearsal's.
Two fixes were weighed, and not made. The home could trust the client's sequence numbers alone, or `ingest` could date its repeats by the sound and its next pictures after those. Either would put a rehearsal on air that a stalled ffmpeg still holds.

**What is left.** Choose the decoder's threads by the feed's rate, or end a part when its pictures pause.

**Tests.** `TestALiveFeedsLastPictureWaitsForNoLaterOne` and `TestALiveFeedThatRestsHasAPictureOnGoingLive` are expected to fail.
