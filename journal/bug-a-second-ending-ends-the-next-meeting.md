# An ending from beyond a cut ended the next meeting too

**Found by.** The developer who tied [hosts' rulings to their meeting](bug-an-ended-meetings-host-rules-the-next.md).

**Showed.** A meeting was ended on one side of a cut, and the next began there. A host on the other side, or a request with a stale `If-Match`, then ended the first as well. At the heal the next meeting's people were closed, and its rulings and lists were gone.

**Cause.** One register holds a name's endings, and the later stands.

**Fix.** The later still stands, since it has acted and no version may fall. But each ruling now says which generation its relay knew, and an ending whose meeting it was meant for.
A relay that sees two endings of one meeting notes that the later continues the earlier's generation (`ledger/continued.go`). Tokens that claim that generation stay good, and so do rulings made in it and sessions that are connected. Its posts are carried to the later generation.

| Not chosen | Why |
|---|---|
| Drop the second ending | Its side has given its generation out. It was also acknowledged, and the first may never have been, so it must still void by its date. |
| Raise the first above it | That makes a third generation, and a new `ETag`, whenever two hosts end a meeting together. |

**What failed.** A session survived the heal, and not its next failover, since its token was judged alone first. A tester also got chat past the rules at the heal, so those are now carried before the first request.

**Cost.** Up to 11 bytes for each ruling of a name that has been ended. Lists begin again at the heal.
A token that names no generation, and was issued before the second ending, opens no new session. An ending at the API with no `If-Match` names no meeting, so it ends whichever runs. A relay of an earlier release still closes its own clients. If it then fills a new disk, it does without the next meeting's rulings [until its upgrade](bug-a-stripped-stamp-stays-stripped.md).

**Tests.** `e2e/event/second_ending_test.go`.
