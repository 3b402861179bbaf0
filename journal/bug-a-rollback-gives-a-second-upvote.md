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

**Opened on both sides.** A seal comes too late if hosts approve one question in both releases before either hears of the other. Whoever voted on both counted twice, and so it was with two keys during a rotation.
So a keyed vote now has an **alias**: the voter's plain name, encrypted under the key. A relay that sees an item opened in two ways pairs its votes, and takes the older of each pair back (`mergeVoters`).

| Not chosen | Why |
|---|---|
| Pair them at each reading | The total would rise again when the key is retired, and differ between releases. |
| Derive the keyed name from the plain one, with no alias | Release fc06ac9b would name the same person otherwise, so each upgrade would give a second vote. |
| Key an item only once every relay has its seal | One dead relay would stop votes, or have disks show them. |

That costs 8 bytes a vote. The record that mends a pair shows a disk's reader that the two names are one person's. Votes that fc06ac9b took have no alias, and are not paired.

**Tried** with the real binary on three relays: upgrade, one relay back, all back, and upgrade again, with the same person voting at each step. All six items kept a total of 1: a question from before, a new one, one approved in each release, a poll and a reopened poll.

**Tests.** `TestAnItemWithKeyedVotersIsClosedToTheLastReleaseAlone`, `TestAPendingQuestionGetsItsKeyFromItsApproval` and `TestAQuestionThatIsApprovedOnBothSidesCountsAVoterOnce`.
