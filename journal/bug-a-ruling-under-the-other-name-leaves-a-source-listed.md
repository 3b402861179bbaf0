# A ruling under a sender's other name left her absent source listed

**Found by.** A tester of the fix for [an old mute that ended a pin](bug-an-old-mute-ends-a-pin.md).

**Showed** on real relays. A sender's program died, and she was removed by her bare `sub` where she went by her full name, or the reverse. Her token was refused, but her source stayed listed for 20 s.

**Cause.** Sources were looked up only by the name in the ruling.

**Fix.** They are looked up by each name that a ruling can mean, and judged by the standing of whoever is listed.
That alone leaves two cases. Beside one provider, a bare `sub` does not say who issued the token, and a hashed full name does not give its `sub`. There a source's entry has its sender's full name.

**Tests.** `TestAFetchedRulingForbidsOnlyIfItStands`, `TestAnAbsentSourceThatHasAFullNameIsForbiddenByThat`, `TestASenderIsListedWithAFullNameThatItsNameDoesNotGive` and `TestASourceIsListedWithItsSendersFullName`.

A tester of the fix dropped a provider from the file in mid-meeting. A removal by bare `sub` then left its user's absent source listed. A relay now remembers every provider since its start (`TestARemovalBySubStopsTheSourceOfAProviderThatHasBeenDropped`).

**Cost.** A pass over the meeting's entries for each name. In those two cases, up to 128 bytes more in a source's entry.
A relay of an earlier release neither writes that name nor passes it on, so behind one those cases last 20 s, as before.
