# Somebody who was removed could keep a spare connection

**Found by.** The review of the release at cb3363e.

**Cause.** `reserve` checked the token and not the rulings, and a ruling looked only at connections that had joined.

**Fix.** Every request that shows a token has one check of its standing, and a removal or an ending closes spares. A spare's relay now fetches the meeting's rulings first.

**Tests.** `TestSomebodyRemovedGetsNoSpareConnection`, `TestARulingThatBarsSomebodyClosesTheirSpareConnection`.
