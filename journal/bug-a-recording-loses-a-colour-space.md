# A recording loses the colour space of VP8

**What still happens.** VP8 in full range, as Chromium films a canvas, has too much contrast in a replay, an export and a feed out. The live page is right.

**Open.** H.264 states its colour space in the stream, and VP8 in limited BT.601 needs no note. Real cameras and screens were not measured.

**Cause.** VP8's [colour space travels as a note](colour-space.md) behind a keyframe. The recorder takes the note off, and a sample has no place for it. A decoder that is told nothing takes limited BT.601, and so draws a green of (30, 200, 30) as (34, 247, 26).

**Tried.** Nothing. The note is not stored, so no later fix can mend a recording that has been made.

**What to build.** A piece would keep the four bytes with each keyframe, in a form that the last release can skip. The player would give them to its decoder. An export and a feed out would convert each picture, since the colour space can change at every switch of source.

`TestARecordingKeepsTheColourSpaceOfVP8` shows it for the stored piece. A feed out has no test.
