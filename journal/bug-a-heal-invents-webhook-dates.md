# After a `recover` and a heal, an ended meeting started and ended again

**Found by.** A tester of [the merge of two outboxes](bug-two-outboxes-meet.md).

**Showed.** Three of seven relays were cut off and ran `recover`. A meeting of theirs ended. At the heal the webhook got another start, dated at the cut, and an end dated at the heal.

| Cause | Fix |
|---|---|
| The other side had presumed the stay ended, and took it up again when its relay was heard. The fact of its real end had been trimmed. | A merge takes the ends of stays from the table that has read as much of their relay's facts. |
| A merge closes the other table's open stays, until they are restated. A real end in that moment was ignored, and the event was dated up to 12 s early. | Such a stay is marked, and takes its real end. |

The first try asked for *more* facts, which missed a relay that had crashed during the cut: its stream says nothing of that.

**Test.** `TestAHealAfterARecoverInventsNoDate`. Its first form failed on 302 of 400 seeds. Now 1,200 pass, and 13 are kept. On real relays the case fails with the last release, and passes.

**Cost.** One optional field.

## Both sides post one end

**A limit,** and no fix is possible. While they are apart, both sides post the end of a meeting from before the cut, under one id. One can only presume its date.
The receiver keeps whichever comes first, so a meeting's end can also be dated before its source's.

**Proof.** The greater side sees the same whether the rest are dead, or cut off and recovered, and in the first case must post the presumed end. The recovered side sees the same whether the others are dead or not, and must post the real one.
Neither hears of the other's, so the dates differ. Under two ids, the receiver would instead get two ends for one start.

**Shown by** `TestARecoverDuringAPartitionRepeatsAnEndOnlyUnderItsOwnID`.

**Closed.** What is left lies outside what [the fault model](../docs/promises.md#the-fault-model) assumes of the operator. Its test is no longer marked, and checks what the manual says.
