# A list was called complete while no relay in reach had it

**Found by.** The recorder's `members-voters`, once. Three relays had joined 0.7 s before all nine founders crashed.

**Showed.** A host's list came with `complete`, and lacked acknowledged questions. Its client then dropped the ones that it had.

**Cause.** A region's first replica took itself for whole once it was level with the relays in reach. That proves nothing if all of those are new. The same happened when every replica died and other relays took their places.

**Fix.** A replica has the history if it caught up from one that has it, or with under two relays away. It notes that on its disk and in its heads (`store/stream/history.go`).
With no such replica in reach, lists come without `complete`, and a report says that records are missing. They begin again when a holder is back, or the dead are taken out.

**Not chosen.** Refusing all activity meanwhile: three dead relays would then stop every meeting's chat.

**Cost.** One byte in such a replica's heads and frames, which earlier releases skip. An earlier release is taken to have the history. Until a holder is back, rules that only the dead had do not hold.

**Test.** `TestNoListIsCompleteWhileAllWhoHoldItAreDown`.
