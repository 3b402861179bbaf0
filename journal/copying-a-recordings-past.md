# Copying a recording's past

A new holder copied at 3 to 5 times real time. In the outside check (`recorders`, seed 7403) the other two lost their disks 10 s after it began, and the recording lacked 4 to 36 s in four runs of four.

**Cause.** Each fetch asked for at most 128 chunks and waited for the last. A lost last chunk cost 400 ms. Four fetches then waited for each other, and for four syncs.

| Design | 60 ms round trip | 160 ms | Real relays, 80 ms |
|---|---|---|---|
| Rounds, four pieces at a time | 9.2 | 5.6 | 8.6 (13 Mbps) |
| **One window for each path, and a pipeline of pieces** | 41 to 67 | 35 to 43 | 62 (93 Mbps) |

Figures are times real time, for two minutes at 2 Mbps on virtual time with 1% loss, and for three minutes at 1.5 Mbps on two processes. Each is from the new copy's first file, so it includes up to 2 s in which the window grows. The ranges are of three runs, and of twelve runs of three minutes. That test at first gave 30, since it also waited for the newest pieces, which are left to settle. Seed 7403 is now whole.

- All fetches from one relay share a window. It doubles until chunks wait 50 ms or a fifth are lost, and then probes by a sixth, and shrinks at a wait of 150 ms. A chunk is asked for again once later ones have overtaken it.
- A fetch is outside the window until its first chunk, since an answer can take seconds to make. Viewers' fetches and pings would else wait behind it.
- A copy keeps 4 to 32 pieces on their way, by how soon they come. So on a full trunk it still finishes one after another.

The messages are as they were, so it works beside an earlier release.

**Wrong guesses.** The trunk's pacer looked like a second limit, since it allows 1.25 times the load. But its survey proves far more on a wide trunk.
A first window of 64 chunks took a thin line's own queue for its round trip, and queued 2 s. Doubling once a round trip still queued 0.46 s; growing with each chunk keeps it under 0.4 s.
At first a wait of 50 ms shrank it too, down to two chunks. The outside check then lost data twice on a crowded machine. An asker that runs every 190 ms took 13 minutes for 10 MB, and now takes under 8 s. Whether that caused both losses is not proved.
More rounds in parallel were not tried: their bursts would overflow a trunk's queue of 256.

`TestANewHolderCopiesThePastAtThirtyTimesRealTime` holds it.
