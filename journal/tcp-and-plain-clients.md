# Clients on TCP, and encoders that do not listen

## A viewer on TCP

UDP drops what a slow viewer cannot take. TCP keeps it, so a stalled viewer either blocks its shard or grows a queue.

| Option | Outcome |
|---|---|
| Drop packets when the queue is full | Not built. It tears frames, and the viewer's NACKs and keyframe requests then add to the load. |
| Queue frames and drop old ones | Not built. Packets have their sequence numbers by then, so the viewer sees loss. |
| **Begin no frame while the queue is over 48 KiB** | Chosen. A slot is only a place in the relay's cache, so nothing piles up, and numbers run on with no gap. |

With a reader stalled for 120 frames of 1.5 Mbps, the viewer got 38 of 121 frames, none torn, and was live again at once.
Another viewer of the same shard played on meanwhile (`TestStalledTCPViewerSkipsWholeFramesAndSlowsNobody`).

The first version closed a TCP connection whose first packet was not an ICE check. In the test that changes a client's
port, both changes to a new TCP connection then cost the client its relay, because feedback came ahead of the check. TCP
now ignores such packets, as the UDP port does.

## ffmpeg's viewers

ffmpeg sends keyframes only on its own schedule. The guess was that with one a second, the 1.3 s cache would start every
viewer at once. It does not: of 40 joins the median took 143 ms and the longest 724 ms, so the older keyframes were not
replayed. The likely cause, not traced, is that the edge replays only when it expects that to beat a fresh keyframe. With a keyframe every 2 s the figures
were 898 and 1,743 ms, and with libx264's default of 250 frames, 3,998 and 7,782 ms.

Keeping a whole group of pictures was not built: at 250 frames and 1.5 Mbps it is a burst of up to 1.5 MB for each viewer
who joins. The docs ask for a keyframe every second instead. Marking a source that ignores requests, so that the edge
always replays what it has, should take up to a second off each figure and has not been tried.

ffmpeg logs a failure after its DELETE. Adding a body to the answer did not change that, and the test shows that the
session does end.
