# Copies of a recording

A recording cannot be made again, so it needs two copies from its first second, and no gap when a recorder fails. It must also play while it grows.
Two recorders get the same frames at different times, with different holes. At a change of speaker or beyond a cut they even see different stages.

## The options

Only the last was built. The others fell on paper.

| Design | Verdict |
|---|---|
| One recorder, which sends its pieces to a second | Its pause or cut is a gap in both. |
| Each keeps a raw log, and an editor makes a third | Four copies on disk, an editor to elect, and two editors in a cut. |
| The source's home dates each frame, so that both write the same bytes | Homes' clocks differ, and with a speaker every 2 s nearly every piece differs anyway, by the last speaker's final frames. |
| **Each copy takes what it lacks from the others** | Chosen. Filling a gap, replacing a recorder, making a lost copy, leaving and uploading are then one merge. |

A sample is known by its stream and sequence number, so a merge is a union, and nothing needs a leader or the Raft log. Copies keep their own dates, which [now agree closely](bug-a-recorded-picture-is-dated-late.md), and never become the same bytes.
The first plan chose the stage during the merge. That needed the chain of references across pieces, and raced with the live end. Now both pictures are kept, and the index chooses from summaries of about 100 bytes a piece.

Three record, and two keep. With one at home and one abroad, the first can be the second's gateway, and its crash would cost both a second that the home audience saw. That is reasoned, not measured.

Package `rpc` moves 17 kB a round trip, or 1.7 Mbps at 80 ms, and `store/stream` keeps everything in memory. So pieces have a transfer of their own, in the trunks' bulk queue. It moves 600 kB in under 1.5 s at 100 ms and 1% loss.

## What failed

| Seen | Cause | Cure |
|---|---|---|
| A hole of 840 ms, with no frame missing | A relay that had just restarted set its clock by the cluster's date, and a difference of under a second was let pass. | A new recorder always takes the clock of the oldest. |
| Two packets of sound swapped when a speaker moved | Order was kept only within an incarnation, and a voice's first packet can come 35 ms late and set its clock. | Order runs across incarnations, and a new clock follows quicker packets for 200 ms. |
| 360 ms of a speaker hidden, in `recorders.yaml` | A replacement took the next speaker's cached keyframe at its true date, from before they had the floor. | No picture is dated before its claim. |
| Trunk overhead of 3.08 there | A whole piece was fetched for three frames, at every change of speaker. | Only the spans that are lacking: 2.06, on another seed. The rest is twelve replacements in 100 s. |
| 16 of 17 relays held a copy, and it was not ready in 30 s | A compiler shared their three cores. Links came and went, each relay chose itself, and each began to copy the past. | A new recorder leaves the past for 15 s to two that have it. This was not run again on starved cores. |
| A black picture with real browsers | Nobody had the floor, and the page then shows a camera. | So does the recorder. |
| A finished recording's piece was refused as replaced | The reader moved to a better copy as that became ready. | It stays with a copy that is ready. |
| The judge found 440 ms lacking while the speaker's home was paused | It counted the last speaker's tile as the stage for a second, though the new speaker had played and frozen. | The last speaker counts only until the new one plays. |
| 98 ms between sound and picture, with no sender reports | The voice kept its own pace, and the picture followed arrivals. | The picture takes the voice's drift. |
| A hole of 300 to 800 ms after a replacement, with no frame missing, in 6 of 40 runs | The cascade told a new recorder of the floor before it had read the claim's age. So every claim seemed new, and the cached pictures were dated at the recorder's start. | It tells recorders again once it knows the age. |
| The first packet of a speaker who had moved was missing, in 2 of 40 | It reached the new home's listeners before the recorders' demand got there. | A voice that has [just begun](bug-a-far-voice-begins-late-in-a-recording.md) is replayed to a recorder. |
| A read took 1.5 s after a holder fell silent | The survey waited for a relay that was out of reach. Giving up at once made reads fail, since a whole region is out of reach while its trunk changes hands. | It gives up at once, and tries again for 1.5 s if it found no copy. |

Other sound is not replayed. Listeners behind a recorder's link share its stream, and would hear the replay late.

## Sound and picture

Players count samples of sound, so a voice keeps its own pace, and its clock steps only in a pause, or by 20 ms once it is 200 ms off. A picture takes the date of the sound that was captured with it.
`TestSoundStaysWithThePictureFor90Minutes` feeds the capture alone, with clocks up to 300 ppm apart and 150 ms of jitter:

| Sender | Apart, at most |
|---|---|
| Speaks without a pause, with the picture 200 ms behind | 29 ms |
| Pauses | 9 ms |
| Sends no reports | 30 ms |

## Cost

Two relays with six senders used 0.169 cores while both recorded, and 0.156 without, in one 15 s run each.
On virtual time a recorder's heap grew by 8 kB a minute over 20 minutes, which is its summaries. In lab runs with enough CPU a recording was ready 0.7 to 1.3 s after its stop.

`harborline-show.yaml` was run with 17 relays and under 1% of its audience, since 48 do not fit three cores. Its trunk overhead was 1.30 to 1.36. How much of that is the recording's was not measured.

In that scenario a recorder grew by 2 MB a second, to 273 MB. It kept the last frames of every layer that had ever come, and each frame holds blocks of memory that it shares with other streams.
It now lets go of them after 300 ms. The largest relay then peaked at 98 to 136 MB, beside others of 70 to 90, and recording had under 0.02 cores of its profile.

## Left open

- Relays that are starved of CPU disagree on the floor for seconds. One such run, which was void, changed between two speakers' pictures and lacked 720 ms.
- Two starts on both sides of a cut make two recordings. The earlier stops when the cut heals.
