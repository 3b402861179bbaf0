# A still screen that came on air brought what it had shown off air

**Found by.** Reading, for [the fix for moving pictures](scenes.md#what-was-sent-off-air).

**Seen.** A screen was shared off air, changed, and then rested. It was put on air, and its sender made no keyframe when asked. Viewers got every frame since its last keyframe, and so did the recording.

**Cause.** Its home sent those frames again as new packets, since the last picture cannot be decoded without them.

**Fix.** The home notes which kept frames came off air. If two did, the first was never on air, so it repeats them only while the source is off air. One alone was still showing as it came on air.

| Option | Verdict |
|---|---|
| The cascade keeps that note, as it marks packets | It forgets a source at a mute, and an encoder's kept frames outlast one. |
| Repeat them on air too, marked for the crew | A waiting audience asks every second, so the crew would get up to 2 MB a second. And it would see a picture that the audience lacks. |
| The home decodes them, and makes a keyframe | It needs a VP8 and an H.264 codec in the relay. |
| **Wait for the sender's keyframe** | Chosen. |

The wrong guess was that this would leave the usual presenter with no slide. The browser's library answers a request at rest, `ingest` makes a keyframe every second, and a first slide alone is still repeated.

**Cost.** A sender that changed its picture off air, and ignores requests, has `source_stalled` until its next keyframe, as after [a mute](bug-no-picture-after-a-mute.md).

**Tests.** `TestAStillScreenComesOnAirWithoutItsPast`, and in Chromium `TestSlidesThatWereTurnedOffAirComeOnAirAtRest`.
The first used to want a picture, and no past, from a sender that makes no keyframe. No relay can give both. It now wants the picture if the sender answers, and else a notice.
