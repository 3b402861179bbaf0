# At `max_sources`, a speaker who was in could be refused

**Found by.** A tester of the promises, on real processes, with a limit of two.

**How it showed.** A third camera waited. After a failover, or in the next room, it got in first, and the speaker got `full`.

**Cause.** A source kept its place only if the relay still listed it. A new room lists nothing, nor does a relay that is new to the meeting.

**What failed.** Letting in any source with the date of an earlier listing, up to twice the limit. Those that waited got in too, so a tester found the meeting over its limit. With enough of them the speaker was still refused. That was undone.

**Fix.** A source that was told `full` waits on until the new list has been full once, or for 10 s. At a change of room its relay knows that. At a failover its client says so, with `waited`.

**Tests.** `TestASourceThatWasInIsNotRefusedInAnotherRoom`, `TestASourceThatWaitedWaitsOnInAnotherRoom` and `TestASourceThatWaitedTakesNoSpeakersPlaceAtAFailover`.

**Cost.** If a speaker does not come back, its place can stay empty for those 10 s.
A source that is new in that moment can still take a free place, as can one whose client does not say `waited`. To the relay it looks like the first of a new meeting.
