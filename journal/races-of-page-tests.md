# Races of the page's tests

**Problem.** Four runs of CI in a row each failed two or three other browser tests. Each race was rare, so a loop of the tests found little.

**Decision.** The rig waits. A script that reaches into an element which is not there is run again, while the same error inside the product fails at once.
`Await` and `AwaitValue` are for whatever takes a message, a frame or a timer. `Expect` is for what must not have happened, and for what the page does in the same task.
No whole test is repeated.

| Option | Why not |
|---|---|
| Have `Expect` wait too | A check that something never showed would pass once it had gone. |
| Repeat any script that throws | It would hide the library's own errors. |
| Repeat every ruling that is refused for want of voters | It would hide a needless refusal. Two tests do, beside a dead relay. |

**How the races were found.** We read every test against the page, and then ran a patched copy of the rig, 7 to 14 tests at once on 10 cores.

| Patch | Found |
|---|---|
| Messages, requests, devices and frames come up to 0.6 s late, and waits poll every 8 ms | A demo's fault can pass unseen. A busy camera may have no picture at the instant that a test looks at. |
| A quarter of all steps begin up to 1.3 s late | Nothing |
| Browsers, or all processes, stop for up to 0.9 s every few seconds | The player lost its note of a lacking codec. A seek was cut short by the sound's former end. The studio's first picture can be a brief one. |
| Busy loops at CI's priorities | A mute that reached the leader before its voters were missed was decided after its hold was lifted, as the manual allows. |

Reading found that the organiser's page dropped a press while it fetched the recordings, and that a link's relay can lose the race of a first join.

**Time.** Chromium loaded two hidden pages for each window's address bar, which took 1.2 s of CPU. Those are off, four more tests run beside the others, and 32 cores run six at once.
The organiser's test is mostly real waits: three endings, and 25 s that are recorded and played.

**Wrong guess.** That CI's priority of -10 reaches the pages. As root, Chromium sets its threads to 0, 5 or -8 itself.

**Left.** Each was seen once.

- A stop of the whole machine for over 400 ms ends all links, so a ruling in that moment is rightly refused.
- With a load of 150 on 10 cores, a viewer saw an empty stage as its only speaker turned her devices off. That is not traced, and did not recur in over 40 runs.
- A browser that had a twentieth of its usual CPU missed the 3 s that the page gives `site.json`, and the time limits of the connection test.
