# Rulings were not in force while most clocks were far ahead

**Found by.** The author of the fix for [wrong clocks](bug-a-wrong-clock-loses-rulings.md), as a limit of it.

**Cause.** A ruling's time goes by the date that most relays give.

**Fix.** A leap of over 90 days, which would end every ruling, is believed only once it has stood for a week of running. A relay's monotonic clock shows the leap.
One that starts goes on from the latest date that its own log has, or that another relay believes.

**What failed.** A tester of this fix restarted all relays in a leap, one with an empty disk. Those that were starting kept their logs' dates to themselves, so that one believed the leap, and told the rest.
`TestARemovalHoldsIfAllStartInALeapAndOneHasLostItsDisk` shows it.

**Tests.** `TestARemovalHoldsWhileMostClocksAreFarAhead`, `TestAMuteHoldsWhileMostClocksAreFarAhead`, `TestARemovalHoldsOnARelayThatStartsWhileMostClocksAreFarAhead`.
For the other side, `TestALeapThatHasStoodForAWeekIsBelieved` and `TestARelayThatWasOffForLongTakesTheDateOfThoseThatRan`.

**Cost.** After a true leap of that size, or as long with the whole cluster off, removals and endings last up to a week too long, and mutes and places on stage up to two days. A restart begins that week again.
The log is rewritten once a day. The date is in a field that earlier releases wrote as zero and do not read, and in a new one in messages, which they skip.

**Open.** A leap of 1 to 90 days ends mutes and places on stage for new connections, and older removals early. Nothing is erased, and they hold again when the clocks are put right.
`TestAMuteHoldsWhileMostClocksAreDaysAhead` shows it.

**Why no full fix is possible.** The relays see the same after a weekend switched off or suspended, when the monotonic clock stops too. Friday's stage must then be over, and a mute of seconds ago must not.
`TestMutesAreForgottenAfterTheirDay` makes the very same leap, and wants the opposite answer. Waiting would not tell the two apart, since a wrong clock can stay wrong.

**Left to try.** That argument does not cover relays that run through the leap on a system with a clock that counts suspension, such as Linux's `CLOCK_BOOTTIME`. They could doubt a leap that it does not show.
A paused virtual machine may show no more there, and would then keep Friday's stage for up to two days. This was not built.

**With most disks empty.** After a longer leap, relays that started first with empty disks took the date for true, and the rest then followed them. A tester found that with four of seven, on real processes.
A first start's date now gives way for a week to one from before such a leap, also after a restart. `TestARemovalHoldsThroughALeapThoughMostStartFirstWithEmptyDisks` and `TestARemovalHoldsThroughALeapWhicheverRelaysKeepTheirDisks` show it.
A first try let a relay that had given way take the leap back from another, since it still compared with its own disk.
The end of that week is a new record in the log and a new field in messages. Earlier releases skip both. A disk that is over 90 days old, in a cluster under a week old, now keeps its rulings in force for a week.
