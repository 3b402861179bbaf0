# A relay that returned took a live meeting backstage

**Found by.** A tester of the operator's tools.

**Showed.** A relay crashed during an interval, and was started three days later. Every relay then held the next meeting's audience.

**Cause.** Going live lapses after a day, and going backstage after 90. So nothing was left to overrule the old ruling. Every other ruling lasts as long as its opposite, but for an emptied part of a document, which the returning relay empties again.

**Fix.** Each relay that learns of going live notes its version under a topic that lasts 90 days. No ruling below that counts.

**Not chosen.** Keeping the ruling itself for longer. Relays of an earlier release would drop it, so tables would differ throughout an upgrade, and no relay could leave.

**Test.** `TestAnOldDiskBringsNoIntervalBack`.
