# A speaker who had muted before going live was unheard for as long

A tester of the clients turned a browser's microphone off for 5 s backstage, and on again just before the meeting went live. The audience heard nothing for 5 s.

**Cause.** A relay tells rehearsed packets from live ones by their timestamps, against the quickest packet of the last 10 s. A browser's audio timestamps stand still while it has no track, so everything after the mute looked 5 s old.

**Fix.** The relay forgets that packet when a publication ends, unless the track only moves between rooms. It costs nothing.

**Test.** `TestAVoiceThatWasOffJustBeforeGoingLiveIsHeardAtOnce`.
