# A studio's feed

**The problem.** An encoder sends one layer. At 1080p and 6 Mbps by WHIP, a viewer on a 4 Mbps line saw 2 frames a second, and one on 1 Mbps had only sound. Most encoders speak RTMP or SRT, with AAC and B-frames, and no browser takes those.

**The choice.** A separate command ends RTMP and SRT in Go, pipes the container to ffmpeg, and publishes the result with the Go client. Relays do not change, and encoding never competes with them for CPU.

## Who listens

ffmpeg can listen by itself. But it cannot refuse a second caller with a reason, or replace a dead one, and conda-forge's build has no SRT. So gortmplib and gosrt listen.
RTMP messages become FLV tags unchanged, so ffmpeg alone decides which codecs work.

Imitated encoders then met the libraries' limits. Their newest releases, gortmplib 1.0.7 and gosrt 0.19.0, have the same.

- **RTMP.** The library reads no chunk stream over 63, no chunk size over 10 MiB and only one form of the extended timestamp, and answers no `FCPublish`. An adapter would have had to parse every chunk anyway. So `ingest` reads chunks and answers commands itself, and keeps the library's handshake, AMF and writer.
- **SRT.** `MinVersion` looks like an option, but any other value fails validation, and the listener takes no socket. So the library listens on loopback, behind a loop that restates a request's version and flags. That costs each packet one more hop.
- **SRT's first handshake** sends its keys after connecting, and gosrt passes plain packets until they come. To accept with the passphrase set would have let anybody on air. A caller is admitted only once its keys have been answered.

## A change of size

ffmpeg scales every picture to its output's first size, and has no option to stop or begin again. So a live feed gets a new ffmpeg where a header or a parameter set gives another size. Comparing the sets' bytes would be shorter, but they can change with the bitrate.
A file is read by ffmpeg alone, so its pictures are padded into the first one's size. Finding the largest would take a pass over all its keyframes before it could start.

## Keeping the tracks together

The client dates sound and pictures by when they are written, so one pacer keeps them together. At first one ffmpeg also wrote all four tracks into one stream. That made [each wait for the other](bug-a-feeds-tracks-wait-for-each-other.md).

## The codec

The first version made VP8, since every browser plays it and WebM holds it. That was a wrong guess about its cost: a 1080p feed played at 5.6 frames a second on three cores.
These are cores for 1080p at 30 frames a second and 2.5 Mbps, with ffmpeg 9.0.2 on an EPYC, from 3 s of `testsrc2`. Each includes 0.3 for decoding.

| Encoder | Cores |
|---|---|
| libvpx, `-cpu-used -12`, one thread | 2.4 |
| The same with four threads, on three busy cores | 12.7, since they spin |
| libvpx, `-cpu-used -16 -static-thresh 100` | 1.5 |
| libx264 `veryfast` | 0.9 |
| libx264 `superfast` | 0.7 |

So H.264 is the default. VP8 is an option, on one thread for each layer, which limits it to 720p.

## Keyframes

A running ffmpeg takes no request for a keyframe. Restarting it for one would put a gap in everybody's picture. So it makes one every second, which is as often as a relay may ask anyway, and a relay's cache reaches back about that far.

## Results

A 1080p feed of 30 frames a second and 6 Mbps, with B-frames and AAC, went to one headless Chromium behind a shaped line, for 10 s each. Encoder, relay and browser shared three cores, of which the command and its ffmpeg took 1.4.

| Line | Layer | Frames a second received, by RTMP and SRT | Decoded |
|---|---|---|---|
| 1 Mbps | 360p | 30 and 30 | 31 and 30 |
| 4 Mbps | 1080p, by SRT only for the last part | 31 and 30 | 28 and 30 |

With the picture drawn too, the three cores ran short, and 1080p fell to between 23 and 28. Twenty Go clients had their first frame within 60 ms of joining the feed's relay. A flash and a beep that went in together came out within 13 ms of each other.

## What is left

An ffmpeg that is short of CPU falls behind, and the command only says so. Dropping frames by the wall clock in a filter was considered. It cannot tell a backlog from an encoder that has paused its timestamps, and would then drop for good.
