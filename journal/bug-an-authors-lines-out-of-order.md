# An author's lines were shown out of order

**Found by.** `harborline-show.yaml` with `--audience 0.01 --seed 61`, whose 48 relays had 3 cores. `messages_survive` broke 603 times, and the report's examples were of this kind.

**Cause.** A post named its author's last *acknowledged* one, so posts that were in flight together had no order among themselves. One relay dated them in turn, which hid that.
After a move, the next relay could refuse the first few, as behind or by a rate limit, and take a later one. The former relay's copies then spread late.
A post that was applied and not saved, or whose caller had given up, left the same gap.

**Fix.** Both clients send named posts one at a time, and each names the last that any relay may have taken (`internal/clientcore/posts.go`, `web/src/posts.js`).
A post that a lost relay may have is repeated until another relay takes it, or refuses it for good. That refusal names the item, so the next post waits for it too.

| Not chosen | Why |
|---|---|
| Send at once, and name the last post that was sent | Every refused post would leave the next waiting for an item that never comes. |
| Wait for each acknowledgement | A lone relay beyond a cut gives none, so its authors would be silenced. |

**Cost.** A post waits for the reply to the one before. If a repeat is refused for good, and the lost relay never had it, the author's next posts wait out the whole hold.

**Tests.** `TestEachPostOfABurstNamesTheLastThatWasTaken`, `TestNoPostOvertakesOneThatALostRelayMayHave` and `TestPostsThatAreShownAndNotSavedKeepTheirOrderOnTheNextRelay` failed before.

The same run then broke the promise 264 times. In 251, an item or a vote had not come in 5 s. In 13, an item came after its author's later one.
Those look like the third kind below, but were not traced. No list was in the wrong order, and nothing came twice.

## Three more kinds

In each, somebody forgot how far an author had got: a relay after 5 minutes, a page at a reload, and a reader at a move. Now each keeps its cursor.

| When | Fix | Test |
|---|---|---|
| A cut hides a line for over 5 minutes | The next waits as long as two relays are out of reach, since an acknowledged line is on two. The wait runs out only once they are back. | `TestAnAuthorsLinesKeepTheirOrderThroughALongCut` |
| An author reloads or opens another tab, on a relay that lacks their last line | The browser's storage has the last post, and a Go client has `LastPost`. A relay names it for a client that names none, or that missed the last reply. | `web/test/activity.test.js`, `TestANewClientsPostWaitsForTheLastOfItsFormer`, `TestARelayNamesTheLastPostForAnAuthorWhoDoesNot` |
| A reader's first page leaves out an old line, and a relay that lags then sends it as news | The client lists it as history, unannounced, if it is from before the join and its author's next has come. | `TestAnAuthorsLinesKeepTheirOrderForAReaderWhoMovesToARelayThatLags`, and the same in `web/test` |

A stored cursor outlives its meeting. So a relay ignores one that it does not have, if that is dated before the last ending or is long overdue.

| Not chosen | Why |
|---|---|
| Wait while any relay is out of reach | One dead relay is ordinary. A post that went with it, unacknowledged, would silence its author until the relay was removed. |
| Refuse a post whose predecessor is missing | The author would have to send it again, and it could be shown no sooner. |
| The author brings the hidden lines to the new relay | The browser would have to store every text and key, and rules and limits could refuse the copies. |
| A join that says how far its client has read | A relay that lags cannot tell which of its items the first page left out, and older relays would ignore the field. |

**Cost.** An author whose last line is beyond a cut is acknowledged, and not shown or exported on this side until the cut heals or its relays are removed.

**A limit of [the fault model](../docs/promises.md#the-fault-model).** Two devices of one person, on the two sides of a cut, share nothing. To the second one's relay that looks like a first post, and only holding everybody's first post would order it. `TestBothLinesOfAnAuthorsTwoDevicesComeAcrossAnUnseenPartition` shows it. [The gate](the-gate.md) narrows it to the 2 s before a partition is seen.
A post that was never acknowledged [is not waited for](bug-a-post-waits-for-dead-relays.md), if its client says so.
