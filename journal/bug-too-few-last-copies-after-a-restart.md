# Too few last copies after a restart

**Fixed.** Two relays of a cell of five [leave](joining-and-leaving.md), and the other three restart. Those cannot recover, since each must merge with three others.
So a session that is away needs four copies, counting last copies and the logs of the three. With fewer it gets `no_quorum`. The tests are in `internal/store/session`.

## Fixed: the three had rejoined

[The outside check](eleventh-check.md) lost one session so, in `members-founded` with seed 4223. All three logs had its latest view, and both last copies.

**Cause.** `mayInherit` ignored every answer of a relay whose name had left, since that may be back with an empty disk. Only its last copy counted, and a session that began after the return has none.
We first blamed the second of the return. The fault lasted as long as the roster names the earlier boot, which is 6 minutes.
It needed no restart either: two rejoined relays and one last copy were not taken for a majority.

**Fix.** A rejoined relay answers like any member for a record in which it shows a write. An answer with no write, or a void one, is still left out.
Counting those too gives an older view, as `TestRejoinedRelaysThatLostASessionDoNotVouchForAnOlderView` shows. The other two tests in `rejoin_test.go` failed before the fix.

## Fixed: a leaver handed on no copy

A resume cannot tell a copy that was never made from one that is out of reach. A leaver made none in two cases.

| When | Cause | Test |
|---|---|---|
| Both leavers were cut off while the session was saved | They never had it. | `TestASessionThatItsLeaversNeverHadOutlastsAPowerCut` |
| Two of the three leave as well, after the restart | A member skipped the records of a cell that it had not recovered, since its disk may be old. | `TestASessionOutlastsAPowerCutBetweenTwoWavesOfLeaves` |

| Option | Verdict |
|---|---|
| An heir knows that it has all of a leaver's copies, and vouches for a missing one | Not built. An heir that forgets or loses one copy would vouch for an older view. |
| The leaver catches up first, and hands on a copy of every live record that names it | **Chosen.** A slip there costs a refusal, never a wrong answer. Every leave now takes the path that only a name's second leave took. |

A last copy is now the promise that its member would have given: it counts, or is from a kept log, or says that the disk was lost.
A resume needs what a recovery would read: three logs among four members heard, in a cell of five. It used to need four logs, so a leave took away the slack for one empty disk.

The price is a wait. While a majority of one of its cells is out of reach, a leaver cannot know what it lacks, and stays for up to 2 minutes.

**Older relays.** A new kind of message would have hung a leave on an heir of 93fcb809, and a new flag would have been ignored there, so that an old disk counted.
Boots are odd. A copy that does not count states its boot less one, which that release keeps and hands on, and never uses. The log's format is the same.

## The random test

`churn_test.go` plays 14 steps of leaves, rejoins, cuts, restarts and power cuts, with clients between them. `-churn` sets the number of seeds.

| Build | Seeds that lose a session | That give an older view |
|---|---|---|
| 93fcb809 | 57 of 300 | 0 |
| Now | 0 of 900 | 0, also with any number of lost disks |

It found two more causes. A void copy counted, and so replaced the good ones. And a rejoined relay that was in doubt did not count as heard.

Its first version allowed a rejoin with an empty disk beside another bad disk. That lost a session in 10 of 800 seeds, all in cells of three: the two void the record, as when most of any cell lose their disks.
A relay could take its last copies back as its log. We did not build that: after two such returns, a majority could be rolled back. Those seeds had [another fix](bug-an-empty-rejoin-counts-as-a-lost-disk.md).
In one more seed a client missed the token of a move across a cut. It would restate its view, so the test's clients now always have their latest token.

Planted faults that let a doubtful copy count passed 90 random seeds, so `unrecovered_test.go` has a case for each.

## Relays that had just left counted as out of reach

A resume goes on from last copies only with most relays in reach. The list of the absent was renewed every 500 ms, so it still had the leavers when the layout no longer did. A reload now drops them.
The 1 s that a resume waits when its whole cell has left hid this. That wait stays for another reason: without it, an heir 300 ms away is too late, and `TestAResumeWaitsForLastCopiesThoughItsWholeCellIsGone` fails.
