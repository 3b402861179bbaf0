# The sessions of a dead region had every change refused

**Open** for a token that its client has given up. Beyond a cut, or on a relay of an earlier release, it finds the former session's view, unless the join states `saved`. If the new token is resumed too, both can go on.
`TestATokenThatWasGivenUpFindsNoOlderViewBeyondACut` shows the first. [No relay there can know](bug-an-earlier-token-beyond-a-cut.md#why-saving-had-to-go).

**Found by.** A run of `harborline-outages` at 0.4 of its audience, seed 913, with 9,223 refused changes. It came with [the fix for earlier tokens](bug-an-earlier-token-beyond-a-cut.md).

**Showed.** Until the dead relays were back or removed, every request took effect, and got its reply 2.3 s later:

| Request | Go client | Page |
|---|---|---|
| Change the layout | `SetView` returned `no_quorum`, and the view was sent again for ever | Nothing showed, and the view was sent again for ever |
| Publish, or unmute by a resume | The join was reported as unsaved | `publish` resolved late, with no id for a new source |
| Raise a hand | A late `ack` | The same |
| Leave | An error | A rejected promise |

**Cause.** A relay cannot tell a dead cell from one beyond a cut, which still serves the session. So the session may not be saved elsewhere.

**Fix.** Its client can give it up, since that is the one party who knows which token it will use. A join says `new_session`. The relay then saves what the connection has stated in a new record, and offers its token.
Nothing is acknowledged until the client answers `session_taken`. Only then is the former record marked, by a bit that spreads like those of leaves.

| Design | Why not |
|---|---|
| The client joins afresh | A gap in media, new source ids, a hand's place lost, and no way in with an expired token. |
| No answer from the client | One that missed the offer would lose its session to the mark, as [once before](bug-a-former-connection-moves-at-a-heal.md). With no mark, two sessions would share source ids after the heal. |
| A name of its own, and a mark that closes every holder of the former record | This was built first. A tester showed that leaves and later resumes then missed the new session at the heal, and that an idle connection shut out a later resume. The mark now refuses only the token of the connection that gave the record up. |

A stand-in takes such sessions only after 5 s. Its relay may be the one that is cut off, and its clients then leave for their cell.

**Tests.** `replace_test.go`, whose seeded test has clients that miss offers. `TestALargeOutageRefusesNobodyAndSavesEveryChange` again allows no refused change. The simulator refuses none in `harborline-outages` at 0.02, seed 913, and 459 if clients do not ask.

**Cost.** One more record and two more syncs for each such session, and a few more characters in its token. Clients that do not ask wait as before. A relay of an earlier release offers nothing, resumes a new session as any other, and does not heed the mark.
