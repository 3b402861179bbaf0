# A recording that starts during a cut has what was muted beyond it

**Open.** One side of a cut mutes a speaker on the other, and only that other side starts a recording. The voice is then played and kept up to the heal, as its audience heard it. The author of [the erasure](bug-an-upgrade-never-erases.md) found this.

**Cause.** A mute counts from when a recorder first heard of it. The side that made it did not know of the recording, so nobody there noted it.

**Why not by its date.** The two sides' clocks may be a minute apart, so that could hide a minute of what was rightly said. [The first fix](bug-a-voice-muted-beyond-a-cut-is-recorded.md) refused it too.

`TestARecordingThatStartsInACutLacksWhatWasMutedBeyondIt` shows it.
