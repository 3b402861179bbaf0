# Two changes on one version were both confirmed

**Fixed** by committing decisions: the leader checks a version against every earlier one, and what it refuses is never in force.
`TestAConfirmedVersionOutlastsARulingOfTheLesserSide` and `TestOfTwoChangesOnOneVersionTheRefusedIsNeverInForce` show it. The rest of this page is of the earlier design.

**Found by.** A review of the manual's caveats.

**Showed.** Two callers sent the same `If-Match` to two relays, at the same time or on two sides of a cut. Both were confirmed, and clocks undid one. A caller's sequence number also guarded nothing after 16 other callers.

| Case | Fix | Test |
|---|---|---|
| At the same time | A receipt has the ruling that has beaten a conditional write, which then gets 412. | `TestOfTwoWritesOnOneVersionOnlyOneIsConfirmed` |
| In a cut | The lesser side makes the change, and answers 503 with `applied`. It ranks below every rival. | `TestOnlyOneSideOfACutConfirmsAVersion`, `TestWritesThatYieldLoseToAnEarlierOneOnTheirFirstVersion` |
| A forgotten caller | If 16 others may have written since the request was sent, it is [guarded as one with no version](bug-delayed-request-undoes-a-ruling.md). | `TestARequestWhoseCallerIsForgottenIsGuardedLikeOneWithNoVersion` |

`trunkline event` then asks the next relay, reads the set-up again after a 412, and names a version where one is needed.

| Not chosen | Why |
|---|---|
| A majority agrees before a ruling acts | Each mute would wait a round trip to another continent. |
| The lesser side refuses | With most relays dead, nobody could be removed at the API, and no event go live. |

**What failed.** A tester sent a stale change to a relay that was just back from a cut. It beat the confirmed one, since the later of two stood. At the API the first now stands (`TestAWriteFromARelayThatIsJustBackLosesToOneThatWasConfirmed`). A loser was also confirmed if a third change had followed the winner, so a loss is now noted as it happens (`TestAWriteThatHasLostIsNotConfirmedThoughAThirdFollowsTheWinner`).

**Cost.** With most relays dead, or the half with the first name, no `If-Match` is confirmed, and `event set` exits with 1 though it has acted. The loser of two at the same time was in force for a moment.

**What stays.** Hosts, and requests with no `If-Match`, are still confirmed on the lesser side, since somebody there must be removable. A conditional change of the other side loses to those at the heal. So it does to one that the lesser side made before it, in the half second before seeing the cut. Raising a change once it is confirmed would mend that, but a document could then win after some relay had emptied it. The reply names those relays as `unreached`. `TestAConfirmedVersionOutlastsARulingOfTheLesserSide` shows it.

## What cannot be known

**Claim.** If somebody can be ruled on at the lesser side of a cut, and two dead relays do not stop `If-Match`, a confirmed conditional change can be wrong.

**Proof.** Two relays are out of reach, and a change with `If-Match` comes to one of the rest. Take two runs.

1. The two are dead. The change must be confirmed.
2. They are cut off, and have just acknowledged a host's ruling on that register. The change must get 412.

The rest see the same in both, so they confirm it in both. In the second, no merge is right: either the confirmed change is undone, or it replaces a ruling that its version did not cover. The heal keeps the host's ruling, and the 202 has named the two as `unreached`.
