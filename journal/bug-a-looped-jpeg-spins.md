# `ingest --file slide.jpg --loop` sent nothing, and ffmpeg spun

A tester of the connectors found it with ffmpeg 8.

**Cause.** A file with no sound was looped by `-stream_loop`, with which ffmpeg's reader of JPEG files gives no frame.

**Fix.** The first round is always played plainly. If it has one picture, `ingest` repeats that each second by itself.

**Cost.** A looped picture has one frame a second, where a PNG had 25.

**Test.** `TestOnePictureIsShownInALoop`.
