# Playing and exporting a recording

**The problem.** A recording holds frames as they were sent: VP8 and H.264, in many sizes, with screens that rest for minutes, parts with no picture, and voices that overlap. A relay has no video encoder. A browser must still play it, seek in it and speed it up.

## Pictures

Only the last of these was built. The others were ruled out on paper.

| Option | Verdict |
|---|---|
| One WebM in a `<video>` | It cannot hold H.264, change codec or grow. |
| Media Source, with `changeType` | A frame must state its duration, which a resting screen's does not know yet. A gap stalls playback, or makes the browser wait for a keyframe. |
| WebCodecs on a canvas, to the clock of an `<audio>` | Gaps and changes of codec need no care. The element still gives seeking, stalls and speed at the right pitch. It needs a secure context. |

Two surprises. Firefox fails a sound-only element on a machine with no sound device, so the player goes on muted. And WebCodecs takes VP8 for BT.709, which turned pure red slightly orange in a screenshot.

## Voices

One element for each voice would drift, above all at other speeds, and would not help an export. pion/opus has an encoder, so relays mix.
Two voices cost 41 ms for a 2 s piece, which would be 110 s of CPU for 90 minutes. So pieces with one voice at a time are copied, and only the others are mixed.
The cost is a seam: on a steady tone, the first packet after a mixed piece is 1.5 dB low, and 2.5 ms are skipped.

## The cache

Memory alone serves only those who watch together, and a region's staff watch all day. So a piece's owner keeps it on disk. The files have no names, so a crash leaves no deleted recording behind.
Relays of an older release ignore the cache's datagrams. A timeout cannot tell that from a piece that waits behind live media, so the asker pings the owner while it waits. The page does the same with its relay.

## Who may watch

The first design let a void token open whatever began before the last ending. After two endings, a token of the first meeting would have opened the second's recording. So a recording keeps its meeting's generation.

## Exports

- Firefox seeks to the wrong picture in an MP4 whose video starts later than its sound. The first guess blamed a slide's long frame, and was wrong. The export now begins with black.
- ffmpeg 5.1's `fps` filter drops a lone frame, so a slide is repeated before that filter.
- The API could stream a WebM as it is made, but the file would lack the index by which players seek. So the relay makes it whole first.

## Times

The recording is `testsrc2` in VP8 at 720p, 30 frames a second and 1.5 Mbps, with a keyframe every 8 s, and two voices in a quarter of its pieces. It was served from memory on loopback. Server and headless browser shared three cores of a busy machine, with no graphics card. Each range covers Chromium and Firefox, with five seeks each.

| | 1 minute | 90 minutes |
|---|---|---|
| Click to first picture | 0.12 to 0.14 s | 0.27 to 0.30 s |
| Seek to a picture | 0.04 to 0.17 s | 0.05 to 0.13 s |
| Seek until the picture has caught up with the sound | 0.2 to 1.5 s | 0.4 to 1.2 s |
| Export as WebM, the long one to no disk | 0.3 s | 19 s |
| Export as MP4 | 12 s | Not run: about 18 minutes at that rate |

At first a seek showed nothing for up to 0.9 s, while the frames since the keyframe were decoded. Now the keyframe stands in.
