# Base layers suffer for a second when an office's viewers move

**Found by.** The lab's [office relays](office-relays.md). **Still open.** `open/a-move-to-an-office-relay.yaml` shows the first. [Later work](transient-queues.md) has made it rare.

| What happens | Cause | What might help |
|---|---|---|
| When an office's only relay returns, 2 to 6% of base packets overflow a short queue or a policer, for a second or two. | Its first keyframes go at the line's whole rate, while rationed viewers still fill the line. | The ration's pace is now halved, which left 1 run in 24 at the time. A later count of its scenario had 38 of 100 seeds fail. That link's could be too. |
| Rarely, a viewer who moves lacks one picture for a second, beside higher layers of the others. After a cut or a pause a tile can take up to 3.5 s. [At full size](twelfth-runs.md#the-show-outages-and-offices) one took 6.2 s, since the ration was too low or missing. That is left only behind a policer with random loss. | The next relay has not carried that stream, so it needs a keyframe. If its sender has just made one, the gate holds the next for up to a second. | Ask for a returning relay's streams before its viewers move. |

**Shown by** `TestOpenBugs`, from [its table](../internal/lab/sim/testdata/open/bug-a-second-after-a-move-in-an-office.txt).
