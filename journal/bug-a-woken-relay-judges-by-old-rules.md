# A relay judged votes and posts by rules that had been replaced

**Found by.** A tester of the promises.

**Showed.** A relay was paused for 2 s. Its viewers failed over, and were refused a vote and a chat line. It woke, and took both. With no fault, a far region took votes for a trunk's delay after a poll's closing was acknowledged.

**Cause.** A board that had once caught up stayed current. An acknowledgement waited only for two disks in its own region.

**Fix.** A relay that finds its turn late catches up again before it answers. Heads that waited in its socket prove nothing, so it polls from one version earlier, which only fresh answers start from. A request whose asker has left meanwhile is dropped.
A closing or new rules are acknowledged once every relay in reach has confirmed them, or after 0.7 s.

**Rejected.** Hanging up on such requests, as on rulings: a short stall during a poll would move every voter. Dropping votes that are dated after the closing: they were acknowledged.

**What failed.** A tester of the fixes showed that the catch-up often beat the asker's hang-up, so an erased post came back. A post that is read just after a stop now waits for its client's pong, and at the API it gets 503 (`TestAWokenRelayRefusesAPostThatHasWaitedAtItsAPI`).

**Tests.** `TestAWokenRelayTakesNoPostOfAClientThatHasGivenUp`, `TestARelayThatWakesCatchesUpBeforeItAnswers`, `TestAClosingAndRulesHoldInEveryRegionOnceAcknowledged`.

**Cost.** Requests wait a round trip after a stop of half a second. A closing takes the longest round trip, and 0.7 s beside an older relay. A relay with a board takes four turns a second at rest.
