# A speaker with no camera, and a recording's first picture

Only a picture can have the floor. So a recording had a silent colleague at full size under the voice of somebody whose camera was off.

| Option | Verdict |
|---|---|
| Keep the colleague, and let the index say when a name covers that | An export with no ffmpeg, and any reader of the API's pieces, would still show the colleague. A missing piece could leave a name standing. |
| Record a picture with the name in it | A relay has no video encoder. |
| **A black keyframe whose stream carries the name** | Chosen. Copies merge it like any picture, and an earlier release plays no colleague. The player and the export write the name. |

Half a second of speech takes the stage, while the last speaker is silent. Somebody with a camera takes it back at once. A shared screen, a spotlight and a studio's feed keep it.

The export shapes the name with go-text, in the Go font and else the system's, and ffmpeg encodes that one picture. ffmpeg's `drawtext` is left out of some builds, and takes no second font for another script. The cost is 4 MB of binary.

## The first picture

A recorder began with its relay's cached keyframe, which could be from 2 s before anybody was told. It now passes over a keyframe whose next picture is dated before the start, and asks for a new one.
Arrival cannot tell, since a replay across a trunk arrives now. Timestamps can, but a resting source's last picture is old too, so its replay counts as being as old as the cache.
The cost is the keyframe gate: in the tests a start is acknowledged after 1.2 s, and was after 0.3 s.

`TestASpeakerWithNoCameraIsNamedInPlaceOfASilentOne`, `TestASpeakerWithNoCameraIsExportedByName` and `TestNoPictureIsFromBeforeTheStart` show these.
