# A poll that is repeated across a cut takes votes after its closing

**Fixed** by [the gate](the-gate.md): a relay that is out of touch takes no poll and no vote (`TestAPollThatIsRepeatedAcrossACutTakesNoVoteAfterItsClosing`).

**Found by** a tester of the promises. During a cut, a poll was posted on the smaller side and repeated, with its key, on the larger. It was closed there. Votes on the smaller side were still acknowledged, and counted at the heal.

**Cause.** The smaller side [takes votes in polls that are newer than the cut](bug-a-closed-poll-takes-votes-beyond-a-cut.md), since the other cannot know them. A repeat makes the same poll on both.

**Why it stayed.** Neither side gets any input from which it could tell such a poll from one that only it has. So a fix must hold for every poll:

| Fix | What it breaks |
|---|---|
| The smaller side takes no vote | A region that is cut off can hold no poll of its own. |
| The larger side confirms no closing | Two dead relays would have every closing refused. |
| The heal drops the late votes | Acknowledged votes are lost. |
