# When all relays restart during a cut, Go clients land beyond it

**What still happens.** If all relays restart during a cut, `ingest` and other Go clients can resume beyond it, and are apart from their own region until it heals.

**Open.** The last release does the same.

**Found by.** The recorder's `hop-disks`, which broke `resume_3s` on both seeds that we ran with 24 viewers.

**How it shows.** All relays restart while the regions are cut in two, and clients can reach both sides. A sender or viewer resumes beyond the cut. Pictures from its own region then stand, with a notice, until the heal.
The simulator shows it on 20 of 20 seeds, and the lab in 4 of 4 runs. With no cut nothing breaks, but four in five simulated clients land in another region. Viewers go home within 40 s, and senders stay.

**Cause.** While all relays are down, the Go client and the recorder's dial each in turn, and take the first that answers. The browser library gives its own region 1.2 s more.

The other breaches of `hop-disks` that we read were [a start on too few cores](bug-relays-boot-one-by-one.md), and a stage whose notice said that nobody spoke, while the speaker was beyond the cut.

| Tried | Simulated seeds that fail | Real runs that fail | Seeds that fail when relays boot one by one |
|---|---|---|---|
| Nothing | 20 of 20 | 4 of 4 | 11 of 20 |
| A far relay must answer a ping, while a near one is dialled again | 0 | 4, one of them void | 11 |
| Far relays that are starting are passed over for 300 ms | 0 | 0 | 20 |
| Whoever lands far away, senders too, dials its own region for 2 s, and moves there | 16 | Not run | 19 |

None was kept. The first is no cure, since real relays never start in the same instant. The second is, but delays every power cut in which a region boots late, which is far more common.
The third halves the late pictures in a cut, but leaves most runs with some, and its second move makes others late after a power cut.
A client cannot know which of the two it is in.

**Test.** `TestOpenBugs`, from [its table](../internal/lab/sim/testdata/open/bug-a-restart-scatters-clients.txt).
