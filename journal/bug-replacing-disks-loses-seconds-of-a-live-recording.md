# Replacing disks by the manual lost seconds of a live recording

**Found by** a tester of the promises, in a cluster of one region. The second holder's disk was replaced as soon as `status` exited 0, and 2 to 3 s were lost. At times the recording was still `ready`.

**Causes.** Copies were compared only up to 9 s ago, and the new holder's outage lay within that. And a recorder covered the window in which it began, though it had only its end.

**Fix.** A new recorder counts only once it has everything up to its own start. If another ran then, it covers its first window only by taking it from that one.

**What the fix broke.** A live copy saves its account lazily, so a later power cut forgot that the first window had been taken, and the recording was `incomplete`. The outside check found that. A filled hole is now saved at once: `TestAHoleThatIsFilledWhileLiveIsSaved`.
A tester of the fix saw `status` fail 2 s after each start, when one recorder had saved its first piece a moment before the others: `TestRecordersThatBeganTogetherAreLevelThoughOneHasSavedFirst`.

**Cost.** Where only two relays record, a restarted one is unready, and hosts are told of one copy, for up to 5 s.

**Tests.** `TestReplacingEachDiskOnceNothingIsAtRiskLosesNoneOfALiveRecording` and `TestTheLossOfPartOfAWindowIsNamed`.
