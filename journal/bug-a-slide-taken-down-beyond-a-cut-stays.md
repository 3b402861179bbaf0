# A slide that was taken down beyond a cut stayed in the recording

**Found by** the author of [the blanks](bug-a-slide-stays-in-the-recording.md), who listed it as left over. The pictures after the ruling were left out, but the last one before it stood until the heal.

**Cause.** A recorder writes a blank when a source goes. Beyond a cut it does not go.

**Fix.** The index adds a blank where a mute's span begins, if that source's picture is still on the stage. The piece's name says so, and nothing stored changes. Earlier recordings gain it too.
A recorder could have dated a blank back at the heal. But a copy takes no sample twice, so one that already had a cut-off recorder's blank would have refused it.

**Cost.** If the mute is lifted within the cut, the stage is black until the source's next keyframe. A relay of an earlier release answers 404 for that one piece's name, if a caller brings it from a newer relay.

**Test.** `TestASlideThatWasTakenDownBeyondACutEndsWithTheRuling`.
