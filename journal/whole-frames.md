# Whole frames: H.264's keyframes, and keyframes that take seconds

## H.264 is framed at the sender's home

**Problem.** A frame was a keyframe if its first packet said so. GStreamer sends SEI, SEI, SPS, PPS, IDR, each in its own packet, and that never
played. Nor could a late viewer decode a stream whose parameter sets came once, or only in the SDP. The opposite mistake was there too:
an SPS ahead of a P frame made a keyframe of it.

| Option | Verdict |
|---|---|
| Judge the frame where it is assembled | Not built. Transit relays and the keyframe gate never assemble, and need the flag on the first packet. |
| Put the sets in the directory | Not built. The entry would race the media at each change of size, and the packet added for each viewer would have no place in the source's numbering. |
| Append the sets to a packet, like the colour space | Not built. A full packet has no room. |
| **Put packets in order at the home, and write the frame's opening there** | Chosen. No other relay or client changes. |

The price is that H.264 packets wait at the home behind a lost one, where VP8's go on. Viewers would have waited for the repair anyway.
A later keyframe ends the wait, unless the missing packet could be its own parameter sets. Renumbering also lets the home cut packets that are
too large for a link, which were dropped before.

Chromium played each of these at 27 to 30 frames a second, joining 2.5 s late in another region: SEI first; sets only in the SDP; sets sent once; sets
before every frame; aggregates; four slices; constant rate; 1,450-byte packets. At first only an IDR frame counted as a keyframe, and nobody could join a stream with intra refresh. A recovery point now counts too,
and GStreamer joins there. Chromium still cannot, so a recovery point does not answer a request for a keyframe.

The SPS is read by mediacommon. Fuzzing found at once that its bit reader panics when it starts beyond the end, which we now check.

## Time limits follow the frame

**Problem.** A 400 kB slide paced at 2 Mbps takes 1.6 s, and packets expired after 1.3 s, so it was never whole. On a viewer's slow line the
keyframe arrived, but the frames after it had expired, so the slot asked for another.

Raising the limits would have cost every stream memory, and only moved the cliff. Packets now expire by the frame. For the viewer's side: while K bytes
cross a line of rate R, a stream of rate r adds K·r/R, which is under K whenever the line can carry the stream. So a relay keeps K bytes of frames,
and needs to know nothing of its viewers. A camera's keyframe is worth about six frames, so nothing changes for it.

| 400 kB slide, in Chromium | First picture | Keyframes asked for |
|---|---|---|
| Sender paced at 2 Mbps | 1.9 s (before: never) | 1 |
| Sender paced at 500 kbps, joined 3 s into the keyframe | 4.2 s | 0 |
| Viewer on 5 Mbps | 1.0 s | 1 |
| Viewer on 1.5 Mbps | 2.6 s | 1 |
| Viewer on 600 kbps | 6.4 s | 1 |

These are single runs on a busy machine.

### A newcomer's first large frame

A slide's mean rate does not show a line's limit, so the first keyframe left at 20 Mbps, most of it was lost, and every viewer got a second. The last three rows were
2.1, 3.7 and 7.5 s. Now the frame opens with one burst and trickles until that is reported. A fast line pays for the wait: 0.56 s in place of 0.30 s.

| In the simulator: 200 kB keyframes, 30 newcomers on 1 Mbps | Slowest join, over the seeds |
|---|---|
| A burst of 15 kB. On a queue of 12 kB it neither proved a rate nor lost enough to show a limit. | 3.2 to 8.0 s |
| A burst of 24 kB, then 85% of the pace to drain its queue | 3.1 to 5.9 s |
| **A burst of 24 kB, then the whole pace** | 1.8 to 2.8 s in ten seeds, 4.5 and 4.8 s in two |

Those two, and 18 of 48 fresh seeds, had one cause: overdue frames always went before resends, so a packet lost early in a long keyframe left the history unrepaired.
Letting all base layers' resends go first broke two tests of stalls, so only those of a slot inside a large frame do. Then 2 of 120 fresh seeds failed.

We had blamed the standing queue, and were wrong. Three smaller causes turned up on the way, and their fixes came between the rows. A request that crossed the end of a long keyframe brought another.
A viewer that had not connected yet judged the cached keyframe too slow to replay. And a keyframe whose first packet came late was metered as ordinary frames, which listed 200 kbps as 3.4 Mbps.

## A first packet, and a NACK that is too late

Chromium asks for nothing before the first packet that it got, so a slot that lost that one waited for a keyframe. One packet of padding now opens each slot.
With the first packet of media dropped on a 30 ms round trip, the first picture comes after 0.14 s. It took 1.09 s, and takes 0.10 s with no loss (five runs each).

A NACK for a packet that had left the history was ignored, and Chromium asks for a keyframe only 3 s after its last frame. Such a NACK now brings one.
It must not do so twice, since pion asks for a packet for seconds, so it counts only for a packet sent since the slot's last keyframe.

| Outage of the viewer's line | Freeze before | Freeze now |
|---|---|---|
| 0.3 s | 0.35 s | 0.35 s |
| 0.6 s | 0.65 s | 0.65 s, and now a keyframe |
| 0.9 s | 0.93 s | 0.94 s, and now a keyframe |
| 1.2 s | 3.08 s | 1.25 s |
| 2 s | 3.03 s | 2.03 s |
