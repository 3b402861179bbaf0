# With two token issuers, the page did not know its own user

**Found by** a tester of the clients. A second tab said muted and dark while its person was on air, and everybody on stage had a second tile of themselves.

**Cause.** With several issuers, relays list people as `ISS#SUB`. `Meeting.me` had the token's bare `sub`, and the page compared the two in five places.

**Fix.** `me.participant` is the name in the relay's `standing`. It costs nothing.

**Test.** `TestThePageKnowsItsUserAmongSeveralIssuers`.
