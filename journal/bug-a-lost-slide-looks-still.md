# A slide that its sender would not repair left the old one, called still

Mended, but for a sender that pads and loses all of a slide.

**Found by.** Reading the fix for [the old slide that stayed](bug-old-slide-stays.md).

**Seen.** A resting screen's line lost a slide, and the sender answered neither a NACK nor a request for a keyframe. Viewers kept the old slide with `source_still`, and not `source_stalled`.

**Cause.** The home gave up after three reports, and took the silence for a rest.

**Fix.** At each report at rest, the home judges whether a layer is stale, and lists that with the source. Its viewers get `source_stalled`. A layer is stale if its newest media ends no frame or follows a gap,
or if the count in the reports has run ahead of the numbers that came. The count is believed only of a sender that has sent nothing but new media.

**What is left, and why.** Chromium counts its padding and resends too, and its count of bytes has the old packets with which it probes. It ignores a NACK for a number that it has not used, and a canvas at rest makes no keyframe.
So a lost probe and a wholly lost slide that is never repaired look the same at the relay, and to call both stalled would give healthy screens a false notice. Chromium and the Go client do answer a NACK for a slide.

**What failed, on paper.** Calling the layer stopped: its viewers would no longer ask for keyframes, which mend it for a sender that answers only those.
Trusting the first count: it may hold an earlier share, or a lost opening.

**Cost.** One more tagged field in a source's listing. Viewers on relays of an earlier release still get `source_still`.

**Tests.** `TestViewersAreToldOfALostSlideThatItsSenderWillNotRepair`, `TestAScreenIsStaleOnlyWhenAPictureIsSurelyMissing`, `TestPacketsFromBeforeAPublicationMakeNoScreenStale`.
`TestAWhollyLostSlideOfASenderThatPadsShows` is expected to fail.
