# The page stayed on a dead encoder, though its backup had the floor

**Found by.** A tester of pages and encoders, with the manual's own backup.

**Showed.** The relay moved the floor to the backup in 1.8 s, but every page showed the frozen main picture for 15 s. Of a speaker with two devices, pages showed the later one, wherever they talked.

**Cause.** The page has one seat for each person, and gave it their newest camera. The relay, the recorder and WHEP go by the floor.

**Fix.** A seat takes the source that has the floor, and so do lip sync and a host's spotlight.
That alone would hold viewers on a dead laptop while its owner is back on a phone and has yet to speak. So a floor whose source has failed gives way to its person's newest other camera.

**What failed.** A tester of that fix stalled the backup once for 2.5 s. Pages then stayed on the hung main encoder for good: the floor's source had left their view, so no relay told them of its recovery. A page now keeps it in the view meanwhile, at the lowest layer.
That run also showed the last person's picture, dimmed, under the name of one who had sent none yet. A rule of style lacked a condition.

**Tests.** `TestTheStageFollowsTheFloorToAPersonsOlderCamera`, `TestTheStageReturnsToAFloorThatHasRecovered`.

**Cost.** One slot. A page that has none to spare returns to the floor's camera only when it has.
