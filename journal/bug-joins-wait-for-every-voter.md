# After a power cut, new relays waited for every voter

**Found by** a reading of the manual, which had it as a caveat. If one of five voters did not come back, the rest served, but its replacement could not join and it was never taken out.

**Cause.** A voter that started trusted no disk. With none left running, it needed the word of all.

**Fix.** A voter's log now says whether it has recovered on that very file. Four such disks of five have every commit twice, so one of them may still have been rolled back unseen. Rulings and sessions go by the same rule.
A disk that is empty, damaged or a copy does not count, nor does a relay of an earlier release.

**Cost.** One byte in the log and in an answer, which earlier releases ignore. If two voters are rolled back by snapshots while a third is away, a change of members that no running relay knows of can be undone.

**Tests.** `TestARelayJoinsAfterAPowerCutThoughAVoterIsGone` and `TestFourOfFiveVotersGoOnAfterAPowerCut`. The second finds two states at one index if three disks are taken for enough.
