# Regions disagreed about who speaks, after a camera went off and on in a cut

**Found by.** A tester of the fix for [the vacated floor](bug-vacated-floor.md).

**Showed.** The speaker's region said that nobody speaks, and the other named her, until the next claim.

**Cause.** The far region never saw the end, only a later live entry with no claim. It ignored a vacated claim that equalled its own.

**Fix.** A relay gives up the floor when another calls its claim vacated and the speaker's entry no longer carries it, whichever comes first.
Neither is enough alone: a relay that is cut off calls a live claim vacated, and a speaker who moves may have an entry with no claim.

**Test.** `TestASpeakerWhoseCameraEndsAndReturnsInACutHasTheFloorNowhere`.
