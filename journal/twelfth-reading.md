# A second reading of recordings, offices and the faster judge

A model that wrote none of them read the changes since d72f4f24 to the judge, the recorder's existing checks, the scenarios and existing tests.

## The judge

The speed-ups of `witness` and `audit.Batch` are equivalent. With the old files put back, 41 simulated scenarios gave the same bytes for every promise and client figure, and 13 of them break a promise.
The crowd's runs of datagrams and its header parser were only read.

| Gap | Now |
|---|---|
| `recording_whole` checked order within one layer of one sender | The stage may not go back by 200 ms in any. |
| It took the last speaker for a second after the new one had played | Only for a second after the switch. That and the rule for the last speaker's tile have a test. |
| An office relay's crash counted as a lost disk, so one more excused lost messages | It does not. |
| An `add` put off the deadline of `changes_refused` | It does not. |

The check of order at once found a picture that was 11.7 s old, on seed 7 of `recorders.yaml`. A recorder kept a keyframe that came just after a speaker's turn, and opened their next turn with it. It now forgets such frames. [A shorter step back](bug-a-recorded-picture-is-dated-late.md) is open.

An office's line is a last mile only for what its viewers are sent, so `starvedInOffice` rightly leaves out its relays' packets. `boxLineFull` is a trunk's own excuse, with the same margin, and `lineFull` became stricter.

## Tests that had been loosened

| Allowance | Behind it |
|---|---|
| An MP4 may skip its last picture | A bug: that picture had no duration. Fixed, and the count is exact again. |
| A recording may lack four packets of sound | A bug: a voice that moved lost its first. Fixed, and none may be lacking. |
| A mix may be 2 dB off anywhere | [A seam](bug-a-seam-in-a-recordings-sound.md) of two packets. The rest is held to 0.5 dB. |
| A widened line carries 0.75 | Steady ones carry 0.9. The limit is 0.85 again, and seeds 1 to 12 give 0.850 to 0.898. |
| Any hand-off of sessions may take 30 s | Only the test with loss and a cut needs that. The others have 4 s again. |
| The recorded meeting spotlights its first speaker | It passes without. |

The tests of the head count and of an author's order are as strict as before. Two tests went with the wait for tiles' keyframes, and one with the reporter's limit on deputies.
New seeds for open bugs (8bd0c32e) only keep those failing. A post whose author went backstage meanwhile need not reach the audience, and must still be in the export.

## Two arguments

[An earlier token, or a leave, beyond a cut](bug-an-earlier-token-beyond-a-cut.md) cannot be known. Votes by region, an outside witness and a leave that waits for all were missing from the proof's table. Each refuses a session whose cell is whole.
So the promises conflict, and the one that gives way is that to a client which breaks the protocol.

[The crowd's floor](a-cheaper-crowd.md#the-roofline) adds up, but is today's cost of five parts, and no limit.

## Gaps that had no test

- [Two devices' posts across a cut](bug-an-authors-lines-out-of-order.md), [a post that waits for dead relays](bug-a-post-waits-for-dead-relays.md) and [a voice muted beyond a cut](bug-a-voice-muted-beyond-a-cut-is-recorded.md) are real, and marked.
- A recording's sound was once 192 ms from its picture. A stream that begins 200 ms late, before its sender's first report, stayed that far off until its clock's review after 5 s. The picture now follows at once. The first run was not traced, so it may have had another cause.
- An office relay on a private network could name another office's address in `X-Forwarded-For`, and get its viewers. The header no longer counts for one.
