# A slide that its sender will not repair leaves the old one, called still

Open.

**Found by.** Reading the fix for [the old slide that stayed](bug-old-slide-stays.md).

**Seen.** A resting screen's line loses a slide, and the sender answers neither a NACK nor a request for a keyframe. Viewers keep the old slide with `source_still`, and not `source_stalled`.

**Cause.** Only the count in the sender's reports shows such a loss. Chromium counts its padding too, and ignores a NACK for that. So the home gives up after three reports, and takes the silence for a rest.

**Not tried.** Calling the source stalled then. That would also call some healthy screens stalled, unless padding can be told from loss.

**Test.** `TestViewersAreToldOfALostSlideThatItsSenderWillNotRepair`, expected to fail.
