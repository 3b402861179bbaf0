# A browser held the library's dials back, and pictures came up to 13 s late

**What still happens.** If a relay hangs behind a shared address, or soon after an outage, a browser can be 8 s late. Late means beyond the promised 3 s.

**Found by.** A tester of the clients, with Chromium on real relays.

| When | Cause | Fix |
|---|---|---|
| Relays behind one proxy address hang | A browser opens one WebSocket at a time to an address (RFC 6455, 4.1). So a rival waited 3 s for the dial that it was to race. | A dial makes way for the next to the same host after 300 ms and four round trips. It has its whole time once the others have failed. A spare that does not answer its ping is tried last. |
| An outage lasts 20 s or more | After many failures Chromium holds each new WebSocket back by 1 to 5 s. The library gave each up at 3 s, and only then began the next. | After a round in which no relay answered, it dials every 300 ms and leaves each dial 8 s (`knock.js`). One is then always about to begin. A far or stranded relay waits 1.2 s for a better one. |

| With Chromium and real relays | Before | After |
|---|---|---|
| The longest gap when two or three relays hang behind nginx | 4.0 to 6.7 s in 7 runs | 1.0 and 1.2 s |
| The first picture of six browsers, after their only relay was down for 60 s | 1.1 to 13.3 s | 1.0 to 1.2 s |

A tester of this fix found that the two did not meet: after an outage, one dial to a hung relay held up all others at its address for 8 s.
Relays that share a host are now also asked for `/healthz`. One that is overtaken by a neighbour's answer has its dials closed, and gets none until it answers (`hung.js`).
With relays hung, the first picture came 0.4 to 2.8 s after the network in 9 runs. Before, 3 of 9 took 5.3 to 8.7 s.

A third tester found that with ten relays at one address the picture came up to 27 s after the network. While a silent relay was not yet given up, plain rounds failed enough dials to be held back, and one round then took half a minute.
Any round in which nobody answers now starts the steady dials.

**Tests.** `dials.test.js`, whose browser has both habits.

**Cost.** While no relay answers, a client dials three to five times a second, with as many requests for `/healthz` where relays share a host.

**Not tried.** Waiting for a `fetch` before each dial would spare the failures, but a page's policy may forbid it, and a proxy answers for a dead relay.

**Open.** `TestDialsThatABrowserHoldsUpDelayNoFailover` is expected to fail. It runs the three cases of `web/test/open/dials.js`, and each passes without its one condition.

| When | Why it stays |
|---|---|
| Two names have one address. A hung relay holds up the others there for 3 s, and for 8 s after an outage. | A page cannot learn an address. Taking all hosts for one would close dials to relays that are only slow, [as has happened](bug-far-relays-are-taken-for-hung.md). Not tried. |
| A page's policy forbids the requests for `/healthz`. The same 8 s. | A WebSocket does not say whether it is held back or its relay hangs. |
| A failover has no spare, within a few minutes of an outage. | The browser holds each dial back by 1 to 5 s, and a page cannot undo that. |
