# A rollback gave a second vote

**Fixed.** Release 0e3df26c names a voter by a plain hash, and this one [by a keyed hash](bug-a-disk-shows-a-vote.md). After a rollback, whoever voted again on a question or a reopened poll was counted twice.

That release can recognize a voter only by what a disk without its key shows too. So it must refuse the vote, or miscount.

**Fix.** Each record that names an item's key has a **seal**: a closing with the highest version, which only that release heeds (`board/record.go`). It shows the totals, and refuses votes and a host's opening. A deletion still stands. After the next upgrade the item is as it was.

Two things had ruled that out before:

| Objection | Answer |
|---|---|
| A seal would replace `pending`, and show the audience what no host has approved. | A pending question gets its key and its seal from its approval, and takes no vote until then. One that the earlier release approves keeps plain hashes. |
| That release copies the seal's version when a host closes the poll, so nobody could open it again. | This one reads such a closing as just later than the seal. |

| Not chosen | Why |
|---|---|
| Hide keyed votes from that release, and merge both names after the next upgrade | Totals would be wrong throughout the rollback. |
| Key votes only from the next release, or from an operator's step | Disks would show votes until then. |
| A plain note that somebody has voted | For an upvote, that is the vote. |
| A seal only with the first vote | A voter could reach both releases before it has spread. |

**Cost.** In a rollback, this release's questions read `closed`, answered or not, and cannot be marked. That release's API acknowledges a `set_state` with no `version`, which shows only after the next upgrade. A host can no longer upvote a pending question.

**Limit.** If hosts approve one question in both releases before either hears of the other, a voter who reaches both in that time counts twice.

**Tried** with the real binary on three relays: upgrade, one relay back, all back, and upgrade again, with the same person voting at each step. All six items kept a total of 1: a question from before, a new one, one approved in each release, a poll and a reopened poll.

**Tests.** `TestAnItemWithKeyedVotersIsClosedToTheLastReleaseAlone` and `TestAPendingQuestionGetsItsKeyFromItsApproval`.
