# Backstage, the crew counted as one person

**Found by.** A checker that compares every client with what was acknowledged, on real relays under faults. Three relays told 7, 8 or 9 of 10 people, for as long as the meeting stayed backstage.

**Cause.** Somebody who rehearses is counted in the audience's room, by a second membership there. `SetPhase` described that member without its `Head`, so all who were moved backstage had one empty name in [the roll](head-count-as-a-range.md#people-and-not-connections), and a program among them was a person. Those who joined during the rehearsal were counted rightly.

**A wrong guess.** It first showed after a crash, in the one run with a relay to each region, so the regions' tallies were suspected. That run was only the one whose rounds ended backstage.

**Fix.** The second membership has the head of the first.

**Test.** `TestEverybodyIsCountedAsThemselvesInEveryPhase`.
