# A browser took far relays for hung, and never got back in

**Found by.** A tester of [the fix for held dials](bug-a-browser-holds-dials-back.md), with Chromium, nginx and real relays. No release has the bug.

**Showed.** All relays were behind one address, and the near ones were dead. After one round of dials had found nobody, the library closed every dial to the far ones after 300 ms. No picture came in 5 of 5 runs.

**Cause.** A relay counts as hung once a neighbour that was asked later has answered. But the proxy answers at once for a dead relay, and a page cannot read that status. So any relay that took over 300 ms was overtaken at each turn.

**Fix.** A relay is overtaken only once it has also had twice the time of its last answer. One that answers after it was taken for hung is dialled at once.
A request has 3 s and not 2, as a dial has, so any relay that a first join could reach can show that it is only far.

**Not taken.** A longer wait for all would only move the distance at which this begins, and delay every recovery beside a hung relay.

**Tests.** `dials.test.js`, with relays that are 0.35 to 2.5 s behind the proxy. All eight cases fail without the fix.

**Result.** With the far relays 367 ms behind nginx, the picture was back after 2.2, 2.9 and 3.8 s. Before the fix for held dials it took 2.2 to 3.05 s.

**Cost.** A far relay's first dial is still closed, so it is reached one answer later. A relay that hangs after a slow answer is found later by twice that answer's time.
