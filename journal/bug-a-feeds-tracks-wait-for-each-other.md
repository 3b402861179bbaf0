# A feed with an empty, late, short or slow track did not play

**Found by** a tester of the connectors, with small RTMP and SRT senders and ffmpeg 9.0.2.

| Feed | What happened |
|---|---|
| A file whose sound ends first | The rest of its picture passed in a second. |
| A table that lists sound, and no packet of it | Nothing was sent, and the log said "on air". |
| Sound that begins after 3 s | It was lost for the whole programme. |
| One picture a second | The sound came in bursts. |
| RTMP timestamps that go back, or leap | Picture and sound stopped. |

**Cause.** One ffmpeg did both tracks. It settles at its start which there are, writes nothing until each has a frame, and holds one back for the other. Its `-re` stops pacing once a track has ended, and it mends no step in FLV.

**Fix.** Each track has its own ffmpeg, which starts at the track's first frame. Restarting one ffmpeg when a track appears was set aside: it breaks the picture until the next keyframe, and does nothing for a slow or short track.

- A live feed is split in Go, and put on one timeline with its steps taken out. FLV tags and MPEG-TS packets otherwise pass unchanged.
- Each track waits up to a second for the other. After the first 2 s that wait changes only by 5%, so a picture that stalls does not break the sound.
- A file is paced by its timestamps, and looped in Go, since ffmpeg would loop each track by its own length. Each ffmpeg also reads the other's track, or it would shift an MPEG-TS file to its own track's start.
- "on air" is logged at the first picture that is sent.

**What the first version missed.** An encoder with slow pictures sends its sound in bursts itself, so sound now catches up only as far as the picture has gone. Holding it for gaps that recur took stalls of the line for bursts, and a tester of the fix found the sound 2 s late. And an ffmpeg that a pipe holds back is in mid-frame when it is killed, which made the Matroska reader panic.
A loop took its last picture to last as long as the still before it, and now takes the shortest. That tester also killed the sound's ffmpeg, and the feed stayed silent. It now gets another: `TestATrackWhoseFFmpegHasDiedGetsAnotherButNotAtEveryFrame`.
On a busy machine a file of slow pictures still stalled: ffmpeg 9 let one layer run a second ahead of another, which then seemed late. It now interleaves strictly: `TestTheLayersOfSlowPicturesStayInOrder`.

**Tests.** `TestSoundStaysWithThePictureThroughStallsOfTheLine`, `TestOutputThatIsCutShortGivesNoOtherTrack`, `TestOddLiveFeedsPlay`, `TestAFileLastsAsLongAsItsLongerTrackInEveryRound` and `TestSoundKeepsItsPaceBesideSlowPictures`, with ffmpeg 5.1 and 9.0.

**Cost.** A second process. A decoder holds a few frames back, so a live feed of one picture a second shows each some seconds after its sound.

**What is left.** After one of four lengths of stall, about 3 s each, the sound was 0.5 s late for 20 s, though the command sent both tracks in step. That is the most that a relay delays a voice for its picture, so the likely cause is a sender report that falls within the burst. The last release did not show it in the same four.
