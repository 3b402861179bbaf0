# A shared line overflows before it is known, and its tiles return slowly

**What still happens.** An office's line that is shallow, narrowed or filled at once loses base packets for a few seconds. When it widens, tiles can return 20 s late.

**Found by.** The lab's offices, once [shared lines](shared-lines.md) were rationed. **Still open.** `open/shared-line-overflows-first.yaml` shows the first.

| What happens | Cause |
|---|---|
| An office breaks `base_last` a few times while it first fills its line, if that has a queue of about three keyframes, or is full within a second. A policer does so if several viewers come before the first has [measured it](a-shared-policer.md). Rarely a tile then lacks its notice for 3 s. | [Transient queues](transient-queues.md) show other lines in time. They take about a second to show, and a policer has none. |
| After a line with jitter or an unmeasured policer widens, which [pairs of packets](shared-lines.md#a-line-that-widens) do not show, tiles stay stopped for up to 20 s, which breaks `resume_3s`. They have a notice. | The rate rises slowly near the last limit, and no probe is sent. Faster growth overflowed a steady line at every few keyframes. |
| The same now and then on a steady line with a very short queue, random loss or a download | The lab excuses a stopped tile only while payload fills 80% of the line. Headers, redundant sound and the margin can take more than the rest. |

In traces of that file, the line overflows with two to six viewers, mostly as one more joins. Nothing shows by then that it is shared.

| Tried, on 24 seeds | Breaches of `base_last` there | In `policed-offices-fill-at-once.yaml` |
|---|---|---|
| Nothing | 21 | About 300 |
| No survey of a newcomer's line | 21 | 304 |
| No padding in place of its first frames | 23 | 282 |
| Only base layers for everybody during a test | 21 | 301 |
| A test that begins sooner | 19, and more late tiles | 289, and late tiles |

None was kept. To ration every address from its first viewer was not built, since it would hold back thousands of separate lines behind a VPN.

**Shown by** `TestOpenBugs`, from [its table](../internal/lab/sim/testdata/open/bug-a-shared-line-is-found-late.txt).
