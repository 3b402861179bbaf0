# At `max_sources`, a speaker who was in could be refused

**Open** for the source that waited.

**Found by.** A tester of the promises, on real processes, with a limit of two.

**How it showed.** A third camera waited. After a failover, or in the next room, it got in first, and the speaker got `full`.

**Cause.** A source kept its place only if the relay still listed it. A new room lists nothing, nor does a relay that is new to the meeting.

**Fix.** A source that resumes or changes room with the date of its earlier listing is let in. A sender states that date itself, so this holds only up to twice the limit.

**Test.** `TestASourceThatWasInIsNotRefusedInAnotherRoom` failed before.

**Still open.** The one that waited gets in too, so the meeting is over its limit until a source ends. `TestASourceThatWaitedWaitsOnInAnotherRoom` is expected to fail.
Every source with no date could wait until the list is whole. That would delay those of any meeting by seconds, so it was not built.
