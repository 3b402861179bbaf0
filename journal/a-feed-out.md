# A feed out

**Problem.** In a trial as a producer, an event could not be sent to a video service or an intranet's player. ffmpeg cannot read WHEP, and that has one picture and no names.

## Who draws the scene

| Option | Verdict |
|---|---|
| One ffmpeg with the export's filter graph | Its inputs are fixed when it starts, so each scene would need a new encoder. Its overlay also waits for every input, and a slide may send nothing for minutes. |
| A headless browser | It would draw the page exactly, but is a far larger thing to install and watch than ffmpeg. Not tried. |
| **An ffmpeg to decode each picture, a canvas in Go, and one ffmpeg to encode** | Chosen. The canvas runs on its own clock, so the output is unbroken whatever comes in. |

The layout is `Scene.Shots`, and the names and boxes are the export's code. The mixer is the captioner's, in stereo.

A decoder cannot do the scaling. A slide goes from the whole frame to four fifths of it with no keyframe, and ffmpeg's output size is fixed. `x/image/draw` has fast paths only to RGBA. So there is a scaler of 60 lines, for planes.

A decoder must give each picture at once, with its time. ffmpeg's Matroska holds a packet until the next, and raw video has no times. So frames go in at a constant rate, and ffmpeg repeats a picture for one that it cannot decode: the nth out is the nth in.
That first failed after a damaged frame, since ffmpeg counts repeats from a frame's duration. Each block now states one.

## Lip sync

The Go client had no way to tie a voice to a picture. Playing both as they arrive is wrong by whatever the sender's encoder takes. `Config.LipSync` now asks for the capture time that browsers get, which is on the picture's clock.
It is off by default because it adds 8 bytes to each packet of sound, and the lab's clients have no use for it.

Everything waits 0.7 s, which covers a repair and the start of a decoder. A voice runs on by its own timestamps, and is moved only when it is 25 ms from its picture.
The first runs had sound 30 to 50 ms late by RTMP. 21 ms of that was AAC's priming, which Matroska's times include.

## The receivers

Go makes the connections. A key on ffmpeg's command line would show in `ps`, conda-forge's ffmpeg has no SRT, and a receiver that dropped would take the encoder with it.
gortmplib's client failed against the first real receiver: ffmpeg's `onFCPublish` has no transaction id. It also wants the stream to be number 1. The commands now go through `ingest`'s reader, and the library only packs frames.

## Figures

Three relays, two `ingest` feeds of test patterns (H.264 at 720p, and VP8), and `stream` at its defaults to ffmpeg's RTMP server and to HLS, on four shared cores. The stream's relay got SIGKILL near the end.

| | |
|---|---|
| Frames | 1,105 in 36.8 s, and no step over 34 ms |
| Sound after its flash | 0 to 30 ms in 18 of 20, and 50 and 60 where the file looped |
| Cores, of the command and of its ffmpegs | A speaker 0.20 and 0.44. A panel of two 0.22 and 0.45. A clip beside a face 0.56 and 0.52. |

Three Chromium speakers of the page's lip-sync test then took six turns with no scene, through a SIGKILL. One's pictures left 200 ms late, and another's sound.
The sound was 26 to 69 ms late at each turn's median, which includes the browser's own error. It was within 80 ms but for two lone readings, and for up to 0.8 s at each change of turn, when one's voice was measured against another's face.

The two lone readings were of 1 s. A picture that starts from a cached keyframe is up to that old, and a voice that was dated by it was put as far back. A test reproduces that, and such a clock now dates no voice for 0.5 s. The six turns were not run again.

Against ffmpeg 5.1's SRT listener, with a passphrase, 28 readings were within 15 ms, by frames of 40 ms. That run had a SIGKILL, an interval, and a SIGSTOP of 135 s, after which the stream began a new session. Nothing of a feed that was off air came out.
But HLS had its tracks 134 s apart after the stop. Pictures were left out while it caught up, and ffmpeg took the gap for a jump of the clock. One a second now stays. No public service was tried.

## A lobby's screen

A screen needed somebody to press Join, and a new link after every ending.

| Option | Verdict |
|---|---|
| A token that endings spare, revoked by a removal | An ending sets every ruling aside, so a revoked link would work again in the next meeting. |
| A rule `id:` in the list's audience | A `*` beside it would keep a revoked screen in, and `--audience` would replace it. |
| **The digest of a secret in the access list, which the page trades for an ordinary token** | Chosen. It is a sign-in with no provider. The list already outlasts endings, and already ends the sessions that it no longer upholds. A read-only token learns no link from it. |

A host could make the screen a speaker, and so show the backstage in a lobby. The page then leaves until it is sent back, and `stream` exits.
