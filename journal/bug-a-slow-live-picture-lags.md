# A live feed with few pictures runs behind its sound

**Open.** Found by the developer of `ingest`'s fixes. At one picture a second, the picture is 5 s late. A feed that stops sending pictures never shows its last five.

**Cause.** ffmpeg holds five frames, however slowly they come: three in its decoder's threads, one to deinterlace, and one more that is not traced. Sound waits a second at most for its picture. Files are read ahead, and are not affected.

**What was tried.** Threads by slice left two frames held, and no deinterlacer left one. So neither mends it. Most encoders make one slice, so the first also decodes on one core. That took 0.37 of a core for 1080p60 at 12 Mbps, so a 4K60 feed that plays today would probably fall behind. Both were undone.

**What is left.** Choose the decoder's threads by the feed's rate, or end a part when its pictures pause.

**Test.** `TestALiveFeedsLastPictureWaitsForNoLaterOne` is expected to fail.
