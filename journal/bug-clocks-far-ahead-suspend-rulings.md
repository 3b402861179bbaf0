# Rulings are not in force while most clocks are far ahead

**Found by.** The author of the fix for [wrong clocks](bug-a-wrong-clock-loses-rulings.md), as a limit of it.

**Cause.** A ruling's time goes by the date that most relays give.

**Fixed for removals and endings on a running relay.** Its monotonic clock shows the leap. One of over 90 days, which would end them all, is believed only once it has stood for a week.
The tests are `TestARemovalHoldsWhileMostClocksAreFarAhead` and `TestALeapThatHasStoodForAWeekIsBelieved`.

**Cost.** After a true leap of that size, they last up to a week too long. A relay that restarts in that week has another book than the rest, and comparing them takes more traffic.

**Open.** Nothing is erased in these cases, and the rulings hold again when the clocks are put right.

- A relay starts while the clocks are ahead. It sees just what it would after a year switched off, when the removal must be over. `TestARemovalHoldsOnARelayThatStartsWhileMostClocksAreFarAhead` shows it.
- A leap of over a day ends mutes and places on stage for new connections, and one of up to 90 days ends older removals early. It looks like a machine that was suspended, whose monotonic clock stops.
  `TestAMuteHoldsWhileMostClocksAreFarAhead` shows it.

**Rejected.** Counting only running time would hand yesterday's stage to today's meeting after any night switched off. Disbelieving every leap would do so after a suspension.
