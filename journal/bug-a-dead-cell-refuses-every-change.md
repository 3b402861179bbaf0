# The sessions of a dead region have every change refused

**What still happens.** While most of a session's relays are dead or cut off, and not removed, its changes take effect but are refused as unsaved.

**Open, and it cannot be known.** `TestALargeOutageThatLastsSavesEveryChange` shows it.

**Found by.** A run of `harborline-outages` at 0.4 of its audience, seed 913, with 9,223 refused changes. It came with [the fix for earlier tokens](bug-an-earlier-token-beyond-a-cut.md).

**Showed.** Until the dead relays were back or removed, every request took effect, and got its reply 2.3 s later:

| Request | Go client | Page |
|---|---|---|
| Change the layout | `SetView` returned `no_quorum`, and the view was sent again for ever | Nothing showed, and the view was sent again for ever |
| Publish, or unmute by a resume | The join was reported as unsaved | `publish` resolved late, with no id for a new source |
| Raise a hand | A late `ack` | The same |
| Leave | An error | A rejected promise |

**Cause.** A relay cannot tell a dead cell from one beyond a cut, which still serves the session. So the session may not be saved elsewhere.

## Built, and taken back

A join could say `new_session`. Its relay then saved what the connection had stated in a new record, and offered that token. Once the client had taken it, changes were acknowledged again, and a bit marked the former record.
The simulator then refused no change in `harborline-outages` at 0.02, seed 913, where it had refused 459.

But the bit cannot cross a cut, and an earlier release ignores it. There the former token found an older view, a session that had left went on, and both tokens could be resumed at once.
The Go client hands its tokens to its application, so it cannot vouch that none will be used. That was a wrong answer in place of a refusal, and it was never released.

| To close the hole | Why not |
|---|---|
| Refuse such a session's token while two relays are out of reach, unless the join states `saved` | A token alone must find its view while its cell is whole, as when one zone of three is down. It also mends neither the leave nor the earlier release. |
| Offer a new session only to clients that never hand a token out | Any client can say so, and its earlier tokens are then answered wrongly as before. |
| The client joins afresh | A gap in media, new source ids, a hand's place lost, and no way in with an expired token. |

[The proof](bug-an-earlier-token-beyond-a-cut.md#why-saving-had-to-go) holds for a new session too: the cell's side gets the same messages whether the far side is dead or has made one.

**Test.** `TestATokenThatAClientHasHandedOutFindsNoOlderViewBeyondACut` failed while new sessions were offered.

**Cost.** The refusals above. Media goes on, and removing the dead relays ends them.
