# The outside check compared an export with another copy

**How it showed.** In `muted-beyond`, an export had 251 pictures and the playback 250. Three of 15 later runs had 77 against 78, 269 against 272, and 220 against 223.

**Cause.** The check was wrong. It compared an export from before the loss of a disk with a playback from after it, and so with another copy.
Copies have the same samples, but each keeps the dates of its own recorder. In the two runs that were traced, the difference was the last pictures before a change of the stage.
In one, the relays played 77 or 78 at the same moment, by the copy that they read, and dated the first picture 6 ms apart. The surviving copies stored all the pictures, and each export equalled a playback of its time.

**Fix.** The check reads the recording on every relay, and the export must equal one of those playbacks. Against the last playback, it may differ only in where a shot ends, by up to 0.5 s. That is what `changeSpread` allows two recorders.

**Not chosen.** To give all copies the same dates. Each would rewrite nearly every piece, and players' cached pieces would get new names, for a change that nobody can see.

**Tests.** Planted faults: an export lacks its last picture, its copy lacks one in the middle, and its copy ends a second early.
