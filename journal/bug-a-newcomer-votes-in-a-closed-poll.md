# A relay's first client voted in a poll that was closed

**Found by** a tester of the promises, in plain use and more often beside a drain.

**Showed.** A poll was closed in one region. After the 204, somebody joined a relay of another region that had no client of the meeting. Their vote counted. New rules were missed likewise.

**Cause.** A relay with no board confirmed the closing at once, since a new board catches up. But that catches up only with its own region, which may lag.

**Fix.** The relay notes what it has confirmed, and a new board serves no request before it has that (`activity/confirmed.go`). It asks all relays in reach, and goes on if none has the record, so that a cut stops no chat.

**What failed.** At first it waited a minute while the closing's relay was in reach. The tester had that relay come back without the record, which stopped all posts (`TestAClosingThatIsLostWithItsRelayHoldsUpNoChat`).

**Not chosen.** Confirming only with the record in hand. Every relay would fetch every meeting, and a restart in any region would have closings refused.

**Tests.** `TestARelayThatHadNoBoardTakesNoVoteAfterAClosing`, `TestARelayThatIsCutOffFromAClosingStillTakesChat`.
