# After a removal, an earlier token could find an older view

**What still happens.** If every relay that heard of a leave is lost, the session can go on.

**Found by.** The seeded test that was written for [the fix for removals and restarts](bug-a-move-waits-for-good.md). The code before that fix failed 10 of its first 6,000 seeds.

| Showed | Cause | Fix | Test |
|---|---|---|---|
| Two resumes with one token each saved a copy. The first copy's token then gave an older view. | A resume that could not read its cell went on alone, and did not wait for its tombstone. | It waits, as any move does. | `TestASessionThatGoesOnAloneWaitsForItsTombstone` |
| A client that missed its new token was told `ended`. | That tombstone led nowhere. | It leads to the copy, if one member of every majority has shown the record live. | `TestASessionThatGoesOnAloneIsFoundByItsEarlierToken` |
| A resume went on alone though its cell was about to answer. | It had waited 2.3 s, and heard every member. | Members say whether their word will count, and it waits for those. | The seeded test |
| In a cell of four, a relay moved a session and crashed. The earlier token gave the old view. | It did not wait for its own disk, and recovered from two that had no tombstone. | It counts itself, and a cell of four or five needs two tombstones. | `TestAMemberThatMovesASessionLeavesNoEarlierTokenGood` |

**Cost.** Such moves take one more round trip and sync. A holder of an earlier release still does not wait.

**Left.** If every relay that has heard of a leave is lost, a client that restates that session goes on. `TestALeaveOutlivesEveryRelayThatHeardOfIt` shows it.
Its bit [spreads to every relay](decided-ends.md) in reach, so that takes a cut, or the loss of a region within a second or so of the leave.

The session goes on under a new key, which no earlier token reads without restating it too. Its sources keep their ids, since a change would blank every tile of a sender who has only escaped a dead region.
The client needs a token that a relay takes, and gains nothing over having stayed. A host's removal is kept elsewhere.

**Fixed since.** Most of a cell could be removed while it was only cut off, and went on serving earlier tokens. A relay that has joined now ignores claims once it has been out of touch, and short of part of its region, for 2.5 minutes (`membership/tenure.go`).
After a start it cannot know for how long, so it begins by ignoring them. Writes and new sessions go on, since neither gives an old view (`TestRelaysThatMayHaveBeenRemovedLetNoSessionBeRead`).

## Why it cannot be known

Two things are promised. A session whose leave was acknowledged stays ended. A session that stays connected is saved again, though its cell is lost for good.

Take any protocol that acknowledges a leave while some relay, R, is cut off, as it must to survive one fault. Let S be the relays that R cannot reach, among them all that hear of the leave.

1. In the first run the client leaves, and a relay of S acknowledges it. Before the cut heals, all of S lose their disks and memory. The client resumes on R with its last token, and restates its view.
2. In the second run the client never leaves, and its connection dies with S. All else is the same, at the same instants.

The token was issued before the leave, so it is the same in both. No message about the leave has reached a relay outside S, and S has kept nothing.
So from the loss on, every relay has the same state and gets the same messages in both runs, and gives the same answer. The first run needs a refusal, and the second an acknowledgement.
Waiting adds nothing, and more copies only make S larger. A client could say that it has left, but one that has left does not resume.

The proof needs the loss to come before any other relay can be told.

Trunkline keeps the second promise. To keep the first would end every session that has escaped a lost region.

## What was tried

We had `goOnAlone` go on refusing whenever the session may have ended. The marked test then passed, and 13 others failed, each of which has a session go on without its record.
Unlike [a refusal in a cut](bug-an-earlier-token-beyond-a-cut.md), this one never ends: after a region is rebuilt or removed, none of its sessions is saved again. To answer `ended` instead would stop the media of every released client.
So it was left out.
