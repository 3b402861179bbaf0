# A recording lost the colour space of VP8

**Fixed.** VP8 in full range, as Chromium films a canvas, had too much contrast in a replay, an export and a feed out. The live page was right.

**Cause.** VP8's [colour space travels as a note](colour-space.md) behind a keyframe. The recorder took the note off, and a sample had no place for it.
The Go client, which the feed out uses, did not ask for it. A decoder that is told nothing takes limited BT.601.

**Fix.** A piece's table ends with the four bytes of each picture that has them. The player gives them to its decoder, and the Go client's `Frame` has them.
An export, a feed out and the pictures after a cut label their input for ffmpeg, and begin anew when the label changes.

Chromium shared a canvas of (30, 200, 30) through a relay:

| Drawn by | Before | After |
|---|---|---|
| The player | 39, 245, 28 | 34, 199, 31 |
| A WebM export | 35, 246, 27 | 29, 200, 30 |
| An MP4 export | 35, 244, 26 | 31, 199, 31 |
| The feed's HLS | 33, 245, 23 | 32, 200, 32 |

| Where to store it | Verdict |
|---|---|
| **After the table's samples** | Chosen. Earlier releases stop reading there, and a piece with no colours is the same byte for byte. |
| A second format of piece | Earlier releases would refuse it. |
| In the stream's text | An earlier recorder's copy of a picture would be another stream's, and a merge would keep both. |
| In a picture's unused byte for a level | It would outlast an earlier release's merge, but one byte cannot hold all that a sender can state. |
| Behind the frame's data | It could not be told from a sender's own last bytes. |

A WebM track has one colour space, and a recording can have many. So such VP8 is encoded anew there, where it was copied.
We guessed that slides would then need a cap on the quantiser. Six slides of text in 1080p came out the same with `-qmax 10` and without, at 55 dB, so there is none.

**What is left.**

- Earlier recordings cannot be mended. During an upgrade, a piece that an earlier release records or rewrites has no colours.
- A WebM export with no ffmpeg copies the pictures as they are.
- A colour space that changes between keyframes is stored, but is used only from the next keyframe, as over HTTPS.
- ffmpeg converts the matrix and the range, and not the primaries or the transfer.

**Tests.** `TestARecordingKeepsTheColourSpaceOfVP8` and `TestColoursFollowAllThatEarlierReleasesRead` are of the piece, and `TestTheGoClientGetsTheColourSpaceOfACanvas` of the client.
These check decoded pixels: `TestAnExportHasTheSameColourFromEveryColourSpace`, `TestEveryColourSpaceBecomesThatOfTheOutput`, `TestAPictureAfterACutKeepsItsColour` and
`TestTheReplayHasTheSameColourFromEveryColourSpace`. The first three passed with ffmpeg 5.1 and 9.0.
