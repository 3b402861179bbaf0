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

**Limit.** While they are apart, both sides post such a meeting's end under one id. Neither can know of the other's, so the receiver keeps whichever comes first, which may be the presumed one.
