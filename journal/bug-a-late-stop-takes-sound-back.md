# A stop that commits late takes back what was played meanwhile

**Open.** [The seeded test](one-seeded-test.md) found it in seed 9007072, one of about 7,000. The leader took a stop while one of three voters was cut off and another was restarting. Its caller was told that the outcome was unknown.
The stop was committed 10 s later. The recording went on until then, and was played live. It then ended 1.4 s after the request, so 9 s of speech were gone, and nothing named them.

**Cause.** A stop's date is when the leader drafted it, and nothing says when it was committed. A recorder that missed some relay at that date takes itself to have been beyond a partition from the stop, and ends 1.4 s after the date (`endBy`). The earliest end counts.

| Option | Verdict |
|---|---|
| Cut only on a recorder that was in a minority | The voter that was cut off recorded too, and its end would still count. |
| Take the end from a recorder that was in the majority, if any was | Not built. `End` must then say so, and copies of the last release must merge it safely. |
| Drop the cut | Speech from after a confirmed stop would be played for good. |

**Test.** `TestAStopThatCommitsLateTakesNoSoundBack`, marked as expected to fail.
