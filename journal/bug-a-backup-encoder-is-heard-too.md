# A programme with a backup encoder was heard twice

**Found by.** A tester of the clients, who read the code. Two ffmpegs with different tones then showed it in Chromium.

**Seen.** A listener with more than one audio slot heard both encoders all the time. A WHEP player with one slot could hear the encoder that it did not see.

**Cause.** The floor chose between the pictures, and nothing chose between the voices.

**Fix.** Of one participant's encoders, a listener's relay passes on one voice: that with the floor, or else that with the lowest id. It passes another while the first is out of reach, or has sent no sound for a second.

**What failed.** A tester of the fix gave the first encoder a dead input, and Opus with FEC, longer frames or settings for speech. That silence is not marked, so nobody heard the backup.
It is one packet over and over, so an encoder that sent such gave way to one that did not.
A second tester broke that with DTX, and with a lower complexity, at which libopus repeats up to 18 packets. A packet now counts as sound only if it is none of the last 32 new ones. `TestABackupIsHeardWhileTheFirstEncoderRepeatsItself` shows all three.
A third tester found that a steady test tone is such a cycle too. So an encoder whose packets cycle gives way to one whose packets are new, but not to one that repeats a single packet. `TestATestToneOnTheBackupIsHeardBesideADeadInput` shows it.

That tester also muted the programme's camera, and heard both: an encoder's voice was known by its listed camera. Its entry now says so itself, in a field that earlier releases skip. `TestAProgrammeIsHeardOnceWhileItsCameraIsMuted` shows it.

**Rejected.** Silencing every encoder that is not on the stage. A relay does not decode, so it cannot tell a backup from a second room, whose sound would be lost. The subject says which it is.
A backup under another subject, or one that sends no picture, is therefore still heard beside the first.

**Why that is not an open bug.** Two subjects are two participants, and each listener is promised the loudest voices but its own. No promise or released manual said that a backup is silent: they give it the stage, which it takes under any subject.
Two encoders of different subjects send just what two rooms would, so silencing one would lose a room's sound. The manual and the upgrade steps say which subject to use, and the second test below holds both to be heard.

**Tests.** `TestAProgrammeWithABackupIsHeardOnce` and `TestOnlyAnEncoderOfTheSameParticipantIsABackupToTheEar`.

**Cost.** When the encoder that is heard fails, sound stops for up to a second. With its relay killed, one run had 0.2 s in the library and 0.4 s in a WHEP player.
Two programmes under one subject now need a subject each. A backup that lags by over a second is heard briefly after the first sends digital silence.
