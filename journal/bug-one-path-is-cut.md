# Clients stayed with a relay when only its WebSocket or only its media was cut

**Found by.** A tester of the core, who dropped TCP or UDP alone between real relays and their clients.

**How it showed.** With TCP cut, nobody new got a picture of that relay's senders, and its viewers' lists stood still for good. With UDP cut, its clients stood for 8 to 10 s, and others failed over to it.

**Cause.** Anything on either path counted as life for both. And a keyframe message that was never taken kept the sender's gate shut with no limit.

**Fix.** Each path is judged by round trips on the other, and not by time. A queue or a stopped process holds up both, and so counts for nothing. A cut starts a search, as silence does, and the home is kept until a relay with room says `hello`.

| What is cut | The Go client | The browser library |
|---|---|---|
| Media | 6 pongs, and no answer to some ten ICE checks. A failover's handshake is judged so too. | 6 rounds, and video that is not acknowledged or an ICE check that is not answered. It takes four checks if no picture was moving. |
| The WebSocket | A ping is 7 answered ICE checks old, 14 for a viewer, and 21 on a full line or a relay short of CPU. Each lost check calls for one more. | The same, in rounds in which media came. |

A relay whose media was cut is taken last for a minute, also when another recommends it. A sender that leaves a keyframe message untaken for 5 s is asked by RTCP, which covers earlier clients and blocked pages.

| On real processes | Before | After |
|---|---|---|
| TCP cut: a viewer who comes 2 s later plays after | never | 0.4 s |
| TCP cut: a camera that starts 2 s later is listed after | never | 1.4 s |
| UDP cut: eight Go clients play again after | 8.4 to 9.9 s | 1.3 to 1.4 s |
| UDP cut: Chromium has moved after | not measured | 1.8 s |

**Tests.** `paths_test.go` in `internal/clientcore` and `internal/e2e/browsertest`, `paths.test.js`, and `TestASenderThatLeavesAMessageUntakenIsKeptAndAskedByRTCP`.

**Changed tests.** `TestNoFalseAlarms` began by demanding no dial in 3 s without UDP, which is this bug. It now has three gaps of 1 s. `TestLosingOnlyUDPMoves` allows 2 s, and not 11.
The senders' pings wake the relay in `packed-gateway.yaml`, so its mutant no longer broke a promise within 6 s. It now runs for 12.
The open bug in `shallow-queues-on-thin-lines.yaml` no longer showed on seeds 1 to 40, and its file now names seed 47, on which it does.

**What failed.** Counting answered checks at a fixed pace took a steady queue of 1.8 s for a cut, since answers to earlier checks kept coming. The pace now follows the last pong. With a sender's patience, viewers left a relay whose signalling was 2 s late.
The relay first dropped a sender whose message stayed untaken. A tester of that fix blocked a presenter's page for 15 s: it could not resume, so all its viewers stood for 9 s, though its encoder was running.

**Cost.** A viewer that plays pings every 2 s, and a sender every 0.4 s. A keyframe message that is over 5 s late can reach its sender within a second of a PLI. A page that draws no frames reads its statistics five times a second.

| | Before | After |
|---|---|---|
| `crowded-machine` on two cores: violations, and attendees served | 0, 1,086 | 0, 1,153 |
| On one core | 0, 343 | 0, 197 |
| Harsh seeds 1001 to 1400 that fail | 7 | 10 |

Those are single runs, and the number admitted [varies twofold](bug-a-crowded-machine-collapses.md). In 150 seeds each of the plain, thin and harsh kinds, no client took a path for cut.

**Since then.** [A stall with no other relay](bug-stalled-media-is-given-up.md) and [a cut of only the way up](bug-only-the-way-up-is-cut.md) were mended. [Some cuts still take over 3 s](bug-a-cut-path-can-take-over-3-s.md).
