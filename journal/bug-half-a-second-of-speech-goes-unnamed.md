# About a second of speech can be missing from a recording that is `ready`

**Open.** `TestSpeechIsNamedThatItsRelayTookIntoAPowerCut` shows it.

**Found by** [the seeded test](one-seeded-test.md), in about one seed of 2,500. Listeners on the speaker's relay heard the speech. No copy has it, and neither `missing`, `interrupted` nor `unheard` names it.

| Seed | What happens | Lacks |
|---|---|---|
| 101091 | The speaker's relay is partitioned from every recorder. It begins to record 0.57 s later, and loses power before its first sync. | 0.57 s |
| 100251 | The relay between the speaker's and the recorders restarts. The path is back before the speaker's relay has begun to record. | 0.5 s |
| 107303 | A partition splits all three regions. The speaker's relay does not begin to record. Not traced further. | 1.1 s |

**Cause.** Until a speaker's relay records, its cache has the only copy. To the recorders, such a gap looks like any failover.

**Not chosen.** Naming every such gap would mark a recording for good at each crash of a speaker's relay.

**Not tried.** Handing the cache to the recorders whenever a path to them comes back, which would mend the second case.

**Perhaps another bug.** Of the fresh seeds 900001 to 904000, one failed: in 901202 a sound that a reader had been given was taken back, and is not named. It is not traced. Its plan is `testdata/open/sound-taken-back.json` in `e2e/seeded`.
