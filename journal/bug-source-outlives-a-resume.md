# What stopped during a failover stayed listed for 20 s

**Found by.** The review of the release at cb3363e.

**Showed** as a frozen face that held the stage, after its owner turned the camera off while offline, or was removed, muted or sent back then.

**Cause.** Only a source's home ended it. A resume that did not publish it again never became its home, so the entry waited to expire.

**Fix.** A resume ends each kind of source that it does not send, once the store has confirmed it or its media is up. It goes by kind and not by the saved list,
which can lack a source that was published with no quorum. A sender who never resumes is covered by the ruling itself: each relay that hears it lets the sources concerned
expire as soon as their sender is absent. They do not write an end, which could overtake a live home after an unmute. An empty `publish` in a join now counts as stated.

**Cost.** Up to three small directory entries for each resume of a host or speaker. A relay of the last release does neither.

**Tests.** `TestACameraThatAResumeLeavesOutEndsAndLosesTheFloor`, `TestARulingEndsTheCameraOfSomebodyWhoIsBetweenRelays`, `TestAResumeEndsTheSourcesThatItDoesNotSend`.
