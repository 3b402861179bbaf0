# Rulings were not in force while most clocks were far ahead

**Partly overturned.** [Nothing lapses in an occupied meeting now, and removals count running time](versions-from-the-caller.md#lapses). [The proof](#what-cannot-be-known) is for an empty meeting, whose mutes [now last too long rather than too short](#mutes-wait-for-a-proven-date).

**Found by.** The author of the fix for [wrong clocks](bug-a-wrong-clock-loses-rulings.md), as a limit of it.

**Cause.** A ruling's time goes by the date that most relays give.

**Fix.** A leap of over 90 days, which would end every ruling, is believed only once it has stood for a week of running. A relay's monotonic clock shows the leap.
One that starts goes on from the latest date that its own log has, or that another relay believes.

**What failed.** A tester of this fix restarted all relays in a leap, one with an empty disk. Those that were starting kept their logs' dates to themselves, so that one believed the leap, and told the rest.
`TestARemovalHoldsIfAllStartInALeapAndOneHasLostItsDisk` shows it.

**Tests.** `TestARemovalHoldsWhileMostClocksAreFarAhead`, `TestAMuteHoldsWhileMostClocksAreFarAhead`, `TestARemovalHoldsOnARelayThatStartsWhileMostClocksAreFarAhead`.
For the other side, `TestALeapIsBelievedOnceARemovalHasRunItsTime` and `TestARelayThatWasOffForLongTakesTheDateOfThoseThatRan`.

**Cost.** After a true leap of that size, or as long with the whole cluster off, removals and endings last up to a week too long, and mutes and places on stage up to two days. A restart begins that week again.
The log is rewritten once a day. The date is in a field that earlier releases wrote as zero and do not read, and in a new one in messages, which they skip.

**Open.** A leap of 1 to 90 days ends the mutes, places on stage and pin of an empty meeting. Nothing is erased, and they hold again when the clocks are put right.
`TestAMuteHoldsInAnEmptyMeetingWhileMostClocksAreDaysAhead` shows it.

**Why no full fix is possible.** The relays see the same after a weekend switched off or suspended, when the monotonic clock stops too. Friday's stage must then be over, and a mute of seconds ago must not.
`TestMutesAreForgottenAfterTheirDay` makes the very same leap, and wants the opposite answer. Waiting would not tell the two apart, since a wrong clock can stay wrong.

**Tried, and not kept: a clock that counts suspension.** Linux's `CLOCK_BOOTTIME` does. In the trial, a running relay doubted any leap that was over an hour more than such a clock showed.
It ran in the ledger's simulated world, with that clock as one more input. Three relays acknowledged a place on stage, and then all their clocks went three days ahead.

| Why they leapt | The place should be | Without the trial | With it |
|---|---|---|---|
| The clocks went wrong | Kept | **Over** | Kept |
| The same, and the relay then restarted | Kept | **Over** | **Over** |
| The machines were suspended | Over | Over | Over |
| Virtual machines were paused, and no clock of theirs counted that | Over | Over | **Kept for 24 h** |
| The relays started three days later with clocks that had stood still, which were then put right | Over | Over | **Kept for 24 h** |

The last two rows defeated it: Friday's speaker may send on Monday. The paused machines read the same on all three clocks as those of the first row, so no threshold tells them apart.
Waiting for a minority that did not leap fails likewise, since it may be a paused machine whose clock is not yet put right. That variant was not built.
Only a source of time that the relays could trust over their own clocks would decide, and they have none. Nothing is left to try.

**With most disks empty.** After a longer leap, relays that started first with empty disks took the date for true, and the rest then followed them. A tester found that with four of seven, on real processes.
A first start's date now gives way for a week to one from before such a leap, also after a restart. `TestARemovalHoldsThroughALeapThoughMostStartFirstWithEmptyDisks` and `TestARemovalHoldsThroughALeapWhicheverRelaysKeepTheirDisks` show it.
A first try let a relay that had given way take the leap back from another, since it still compared with its own disk.
The end of that week is a new record in the log and a new field in messages. Earlier releases skip both. A disk that is over 90 days old, in a cluster under a week old, now keeps its rulings in force for a week.

## What cannot be known

**Claim.** For a meeting with no client, no relay can both keep a mute for its 24 hours and drop it after them.

**Assumed.** A relay knows time only by its wall clock, its monotonic clocks and other relays. All the machines may be paused together, and none of their monotonic clocks counts that. All wall clocks may be set wrong together.

**Proof.** A mute is acknowledged, and everybody leaves. Take two runs.

1. All machines are paused for three days. On waking, their wall clocks are put right. The muted person joins, and the mute must be over.
2. No time passes, and all wall clocks are set three days ahead. The muted person joins, with a token from an issuer whose clock leapt too. The mute must hold.

Each relay has the same disk, reads the same on every clock and gets the same messages in both. So all answer alike, and one answer is wrong. Waiting does not help: the wrong clocks may stay wrong, and the join needs its answer.
`TestMutesAreForgottenAfterTheirDay` plays the first run and `TestAMuteHoldsInAnEmptyMeetingWhileMostClocksAreDaysAhead` the second, with the same inputs.

An occupied meeting escapes this because the promise differs: there the mute holds in both runs. So does a removal, since it is promised for 90 days of running, at least.

## Mutes wait for a proven date

One of the two answers must be wrong, and the harmless one is a mute that lasts too long. Mutes now lapse by [the date that stores delete by](bug-a-leaping-clock-deletes-data.md). Places on stage and pins still follow the clocks.
`TestAMuteHoldsInAnEmptyMeetingWhileMostClocksAreDaysAhead` passes. `TestMutesAreForgottenAfterTheirDay` now lets the days pass in place of moving the clock, and `TestAMuteIsForgottenADayAfterTheClocksLeapPastIt` has its leap. `TestNothingLapsesInAnOccupiedMeetingWhenClocksLeap` runs that day before its last check.

**Cost.** After machines were paused, or the cluster was off for over two days, a mute lasts up to 24 more hours.
