# After a quarter switched off, an event was still live

**Found by.** A tester of the operator's tools.

**Showed.** Nobody ended an event, and the cluster was off for 92 days. The next rehearsal was on air, and was added to the old recording. An asker was still on stage.

**Cause.** After a leap of over 90 days every brief ruling went by running time, in case the clocks were wrong.

**Fix.** On a relay that starts after such a leap, going live, recordings and places on stage lapse by the date, as after any shorter stop.

**Cost.** If all relays restart in mid-meeting with clocks that far ahead, a host must go live again.

**Test.** `TestNothingIsStillOnAirAfterAQuarterSwitchedOff`.
