# On a thin line over HTTPS, a tile stood for a second beside higher layers

**What still happens.** On a thin, lossy line over HTTPS, a tile rarely stands for a second beside higher layers.

**Found by.** `scenarios/https.yaml` in the simulator, on 1 of 30 fresh seeds. The line had 1,400 kbps and lost 1% of its packets.

**Cause.** Not traced. The likely one is that a tunnel sends higher layers until its window is full, and then begins no frame of any layer. A tile that has lost a base frame waits for a keyframe.

With one relay and no faults, 720 such viewers did not show it. With two regions, a crash and a poll, 1 of 480 did, just after its join.

**Test.** `open/thin-lines-on-https.yaml`, in `TestOpenBugs`.
