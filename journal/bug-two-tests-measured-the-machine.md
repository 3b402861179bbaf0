# Two tests measured the machine

**Found by.** CI, on a busier machine than the one on which they had passed.

| Test | Cause | Fix |
|---|---|---|
| `TestTheGoClientRepeatsNACKsNoSoonerThanChromiumOnceItKnowsTheRoundTrip` | Chromium's NACKs were 70 ms apart, not 47, since its timers and the test's echoes were late. The Go client's were 48, as always. | The Go client runs on a simulated clock, and is held to a recording of Chromium, with the same limits. So is `TestTheGoClientRecoversAsChromiumDoes`. A live Chromium must still ask for at least those packets and keyframes, send feedback, and decode. |
| `TestAFarHostsEndingIsAnsweredInTime` | The relay stood still for 400 ms, and so [hung up on the request](bug-woken-relay-undoes-a-ruling.md), as it must. The test's client did not repeat it, as every client must. | The tests' bare client resumes and repeats, but only if the test's own process has just stood still. That covers the 22 files that make rulings so. The ending is measured anew only after such a stop. |

The relay gave that reason also when no pong had come, which was untrue. It now says which it was.

**What failed.** At first the relay's own word that it had been stopped was enough, and the quickest of many endings counted. An independent reader planted a false hang-up, and it passed.

**Wrong guess.** That the test's client had been timed out for its silence.

**Cost.** A change in Chromium's timers shows only when the recording is made anew.
