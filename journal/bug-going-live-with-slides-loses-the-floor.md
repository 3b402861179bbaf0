# Going live with slides could lose the floor

**Found by** a tester of the clients. WHEP players had no picture until somebody spoke.

**Cause.** A page that shares a screen makes a new connection on going live. Its old one said that nobody had the live floor yet, so the page dropped its claim. If it left before its first picture came, nobody made one.

**Fix.** A connection that the page is leaving ends its claim only by naming another speaker. It costs nothing.

**Test.** `a home that the client is leaving` in `claim.test.js`. The tester's case is a race, and also passed once before the fix.
