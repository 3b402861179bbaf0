# A recording that starts and stops during a cut has what was muted beyond it

**Found by** the author of [the erasure](bug-an-upgrade-never-erases.md). One side of a cut mutes a speaker on the other, and only that other side starts a recording. The voice was played and kept up to the heal, as its audience heard it.

**Cause.** A mute counts from when a recorder first heard of it. The side that made it did not know of the recording, so nobody there noted it.

**Fix.** While a member is out of reach, a relay remembers when it heard of each ruling that stops a sender. When it then learns of a recording, it writes that ruling's age into the ledger. A recorder notes the ruling that much earlier, if it still stands. Only running time is measured, and any delay makes the mute count from later.

**Closed** by the log of decisions. Only one side can mute or start, so a recording's first recorder knows every mute. The ages, and their notes, are gone.

**Why not by its date.** The two sides' clocks may be a minute apart, or be stepped, so that could erase what was rightly said. [The first fix](bug-a-voice-muted-beyond-a-cut-is-recorded.md) refused it too.

**Tests.** `TestARecordingThatStartsInACutLacksWhatWasMutedBeyondIt` and `TestARecordingThatStartsInACutKeepsWhatWasSaidBeforeAMuteBeyondIt`. `TestARecordingThatStartsAndStopsInACutLacksWhatWasMutedBeyondIt` is plain.
