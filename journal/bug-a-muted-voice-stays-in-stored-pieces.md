# What was muted beyond a cut stays in the stored pieces

**Open.** [It is left out of what is played and exported](bug-a-voice-muted-beyond-a-cut-is-recorded.md), but for 1 s after the mute and up to 3 s before an unmute. Whoever can read a relay's disk or the bucket gets all of it. A reading of the manual's caveats listed this.

**Cause.** Copies merge by union, so a sample that one removes comes back from another. And the mute's span is not final while a relay is away that may know of an unmute, so to remove it could destroy what was rightly said.

**What to build.** Once every holder has answered, replace the samples' data by nothing, and keep their numbers. The bucket's earlier pieces must then be deleted too. This was not tried.

`TestAVoiceThatWasMutedBeyondACutLeavesTheDisks` shows it.
