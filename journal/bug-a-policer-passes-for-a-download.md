# On a busy machine a policer passed for a download, and every picture stood for 10 s

**Found by.** A tester of the fix for [higher layers beside a download](bug-higher-layers-beside-a-download.md), which made it common.

**How it showed.** 60 viewers asked for seven base layers through 800 kbps policers with 5 ms of jitter, while the relay shared its core. Pictures stood for about 10 s with no notice, which broke `resume_3s` and `explicit_refusal`.

**Cause.** The policer cut a burst off, which began a probation. One report that a pause had made late then counted as a wait behind a download.
That verdict ends a search, bars the next for 10 s, and sheds no base layer. Several signs can give it wrongly, and nothing could take it back.

**Fix.** A download drops packets only while its queue is full. So losses of over an eighth that go on for 0.4 s among packets that have not waited end the verdict, whatever gave it (`refute.go`), and a search finds the limit.
For the next 10 s a spill or a single wait gives no new verdict.

| Runs that fail | Before | After |
|---|---|---|
| `TestAPolicerDoesNotPassForADownloadForLong`: base packets overflow for 3 s or more | 51 of 400 | 0 |
| The case above on real processes, six labs on three cores | 9 of 9 | 0 |
| `download-at-a-join` in the simulator, where the download is real | 13 of 240 | 11 |

**Cost.** The line still carries only base layers for those 10 s, with a notice. A wrong verdict still overflows it until the search has ended.

**What failed.** The first version let higher layers return at once, and also counted losses from before the verdict. A queue that is never empty hides its wait, so `download-fills-a-shallow-queue` then failed on 24 of 96 seeds, up from none.
Waiting 0.8 s left some overflows of 3 s. Removing single signs, as the tester tried, left the others.
