# The page stayed on a dead encoder, though its backup had the floor

**Found by.** A tester of pages and encoders, with the manual's own backup.

**Showed.** The relay moved the floor to the backup in 1.8 s, but every page showed the frozen main picture for 15 s. Of a speaker with two devices, pages showed the later one, wherever they talked.

**Cause.** The page has one seat for each person, and gave it their newest camera. The relay, the recorder and WHEP go by the floor.

**Fix.** A seat takes the source that has the floor, and so do lip sync and a host's spotlight.
That alone would hold viewers on a dead laptop while its owner is back on a phone and has yet to speak. So a floor whose source has failed gives way to the newest again.

**Test.** `TestTheStageFollowsTheFloorToAPersonsOlderCamera`.

**Cost.** None.
