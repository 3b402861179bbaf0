# A shared line overflows before it is known, and its tiles return slowly

**Found by.** The lab's offices, once [shared lines](shared-lines.md) were rationed. **Still open.** `open/shared-line-overflows-first.yaml` shows the first.

| What happens | Cause |
|---|---|
| An office breaks `base_last` a few times while it first fills its line, if that has a policer or a queue of about three keyframes, or is full within a second. Rarely a tile then lacks its notice for 3 s. | [Transient queues](transient-queues.md) show other lines in time. They take about a second to show, and a policer has none. |
| After a line with jitter or a policer widens, which [pairs of packets](shared-lines.md#a-line-that-widens) do not show, tiles stay stopped for up to 20 s, which breaks `resume_3s`. They have a notice. | The rate rises slowly near the last limit, and no probe is sent. Faster growth overflowed a steady line at every few keyframes. |
| The same now and then on a steady line with a very short queue, random loss or a download | The lab excuses a stopped tile only while payload fills 80% of the line. Headers, redundant sound and the margin can take more than the rest. |

**Shown by** `TestOpenBugs`, from [its table](../internal/lab/sim/testdata/open/bug-a-shared-line-is-found-late.txt).
