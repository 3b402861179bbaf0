# A request that the network delays undid a later ruling

**Partly overturned.** A caller now [names a version](versions-from-the-caller.md). Of the guards below, [one remains](#a-fresh-direct-connection) for a caller that names none, and [two more](#a-kept-connection-or-a-proxy) have come since.

**Found by.** A review of [the fix for woken relays](bug-woken-relay-undoes-a-ruling.md), which wrongly held that only a new field in the protocol could mend it.
A tester of the clients then showed it in 10 of 10 plain cuts of a host's relay, and proposed the fix. A tester of the operator's tools showed it at the API.

**Cause.** A cut holds a request up. Its client gives up, and decides otherwise through another relay. When the cut heals, TCP repeats the request alone, and its hang-up a round trip later.

| Request | Fix | Test |
|---|---|---|
| A host's | The relay sends a WebSocket ping, and acts on the pong, which no client sends after a hang-up. | `TestARulingThatTheNetworkDelaysUndoesNoLaterOne` |
| The same, if the cut holds up the pong | One that takes over 400 ms is asked for again. | `TestAPongThatTheNetworkDelaysUndoesNoLaterRuling`, `TestAHostWithALongRoundTripStillRules` |
| `take_floor` | The same. One that waits 400 ms for its pong keeps its date. | `TestARelayThatIsCutOffTakesNoDelayedClaimToTheFloor`, `TestARelayThatWasNotCutOffTakesNoDelayedClaimToTheFloor`, `TestAClaimThatWaitsForItsPongUndoesNoLaterOne` |
| At the API | The relay waits 100 ms for a hang-up. | `TestARulingWhoseCallerHasHungUpIsNotMade` |
| The same, if the hang-up is lost | A request is no older than its connection's handshake. It gets 503 if that is over a second old. Otherwise see below. | `TestADelayedRulingWhoseHangUpIsLostUndoesNoLaterOne`, `TestAChangeThatHasWaitedOnItsConnectionIsRefused`, `TestACallerThatPoolsItsConnectionsIsNotTakenForLate` |

**What failed.** At first `take_floor` was challenged only while its relay was stranded, and for 10 s after. That left out a cut between the client and its relay.
A tester of the fix for the API found three more faults:

- The age was checked before the body was read, so a request whose body was held up still won. It is now checked after. `TestARulingWhoseBodyIsDelayedUndoesNoLaterOne` shows it.
- A request could then wait 2.3 s for its meeting's rulings, and overrule one that was made meanwhile. `TestARequestThatWaitsForTheRulingsUndoesNoLaterOne` shows it.
- A request over TLS with a browser's headers kept its connection. Behind nginx, which pools such connections, rulings then got 503 again and again. The exception is gone. `TestAPageOverTLSClosesItsConnection` shows it.

**Cost.** A host's request or a `take_floor` takes one more round trip, or two if that is over 400 ms, and so do the requests behind it. With no majority, a far host's refusal can then come after 3 s.
So each change of speaker by `take_floor` comes later by the speaker's round trip. A change by voice does not.
A client must answer pings, as RFC 6455 says. Each ruling or pin at the API takes 100 ms longer.
Every HTTP reply closes its connection, so a browser opens one for each file of the page, and a proxy for each request. A caller whose handshake loses a packet may get 503, and one whose TLS handshake always takes over a second cannot rule.

**Dating a request by its handshake.** A second tester showed three more cases on real processes. The checks for later rulings, one before each wait, are now one, in the step that makes the ruling. The list of recent rulings is gone.
A ruling or pin is dated by its handshake, so it loses to a later one that its relay has not heard of. It gets 503 if the opposite has come since the handshake, and may be the later by some relay's clock.

| The old request | Why it won | Test |
|---|---|---|
| Arrived within 100 ms before the later ruling was made | Later rulings were looked for only before the wait for a hang-up. | `TestARequestThatArrivesJustBeforeALaterRulingDoesNotUndoIt` |
| Was a pin, under a second old | Only rulings were looked for. | `TestADelayedPinWhoseHangUpIsLostUndoesNoLaterChoice`, `TestAPinThatIsHeldUpBrieflyUndoesNoLaterOne` |
| Waited for its meeting's rulings in a cut | It was dated after the wait. | `TestARequestThatWaitsInACutLosesToALaterRulingThatItsRelayHasMissed` |

Dates alone would not do: a later ruling from a slow clock would lose (`TestALateRequestLosesToALaterRulingFromASlowClock`).
A caller may also open its connection early. So a ruling is dated at most 0.7 s before it was read, which is how long an acknowledgement waits for a relay that is cut off (`TestARequestOnAnEarlyConnectionBeatsARulingThatWasAcknowledgedBeforeIt`).

**Cost of that.** Of two opposite requests that overlap, one may get 503. A pin's age is a new field between relays, which earlier releases ignore.
A pin counts from when its connection was opened. If that was early, it loses to one that was made meanwhile beyond a cut.

**What that left open.** A request to the API that is held up in front of a proxy, and whose hang-up is lost.
The relay gets it on a new connection, the same byte for byte as one that was just made.
With no proxy, a ruling can still win if its caller gave up within 0.3 s, it is held up for 0.7 to 1 s, and its relay has not heard of the later one. That looks just like an early connection.

On macOS the age of a plain connection counts only from its first byte.

**Why no fix is safe behind a proxy.** The old request and a new one differ only in whether their caller is still there, so the relay must reach the caller before it rules. HTTP has two ways: a redirect, and an interim reply, which a closed socket answers with a reset.
We tried each on a mock relay, directly, behind nginx 1.22 and behind Go's reverse proxy. The callers were `curl -f`, Python's `urllib`, the `fetch` of Node 20, and a socket that was closed with no FIN.

| The relay first sends | Stops the closed caller's request | Callers that it breaks |
|---|---|---|
| Nothing, as now | No | None |
| 307, to a dated URL | Yes | `curl -f` exits with 0, and nobody is removed. `urllib` fails. |
| 100 Continue | Not behind nginx | `fetch` fails, and behind nginx the ruling is made all the same. |
| 102 or 103 | Not behind nginx | `urllib` fails, likewise. |

Each breaks callers that follow the manual, on every request. Without reaching the caller, the relay could only refuse every reversal of a ruling once. That breaks them too, and a held-up repeat would still pass.
A redirect or a date that callers ask for would be a new feature, and would leave today's callers as they are.

**Nor with no proxy.** Only a refusal is right both for a request that was held up for 0.7 to 1 s and for one on an early connection. That would shut out every caller whose TLS handshake takes so long, and the manual allows a second.

**Rejected.** Sparing a `take_floor` whose client's media still arrives. A client that changes relay may keep its old media connection for a while, so that does not show that the request is still wanted.

Having the session's cell confirm the session before each ruling. A host could then remove nobody while that cell has no majority.

## What cannot be known

**Claim.** If a request names no version and no sequence number, no relay can both make every prompt request and drop every one that its caller has since reversed.

**Assumed.** The network may delay a request and lose a hang-up. A proxy may keep its connections to the relay, or open them when it likes. The caller answers nothing but the final reply: the table above shows that callers which follow the manual break on anything else.

**Proof.** Let R be the bytes of "readmit bo", and M those of "remove bo". Take two runs.

1. The caller sends M at 1 s, and has its 204. It sends R at 5 s, which arrives at once. Bo must end readmitted.
2. The caller sends R at 0 s, gives up, and its hang-up is lost. It sends M at 1 s, and has its 204. R reaches the proxy at 5 s. Bo must end removed.

In both, the relay reads M at 1 s and R at 5 s, on connections of the same age, and no hang-up. Every other input is the same too. A relay is a function of its inputs, so it ends the same way in both, and one is wrong.
With no proxy the same holds on a kept connection, whose age says nothing. `TestADelayedRulingThatNamesNoVersionUndoesNoLaterOne` plays the second run.

With `If-Match` or `Trunkline-Sequence`, R differs between the runs, and the proof no longer applies.

## A fresh, direct connection

A connection's first request is no older than its handshake. If it names no version and comes over 100 ms after that, it stands on what the relay had at the handshake.
It gets 503 if the relay has since learnt of the opposite or of an ending. An ending gets 503 after any ruling. Otherwise it is made, with a version as of the handshake, so it loses to a later ruling that its relay has yet to hear of.

| Option | Verdict |
|---|---|
| Refuse by age, and close every connection, as a210a47d did | It shut out slow handshakes and early connections though nothing had changed. |
| Copy the meeting's version at the accept | The meeting is not known then, and a relay may fetch its rulings only later. The ledger already notes when it learnt each. |
| Bound a later request by the last reply on its connection | Every caller with a pool would be refused when it reverses a ruling. |
| **Refuse a slow first request only after a change** | Chosen. |

**Cost.** A caller that opens two connections early, rules on one and reverses that as the other's first request, gets one 503. Its bytes are those of the held-up request. The repeat is made.

**What failed.** The HTTP server's time of accept is too late. ICE-TCP shares the port, so a connection reaches the server with its first byte. A cut also takes TCP's last ACK along with the request, so Linux is asked for the handshake's age. macOS is not.

**Tests.** `ops/admin/handshake_test.go`.

## A kept connection, or a proxy

The proof shows only that a relay cannot make every prompt request. So a request with no version is now refused where it may be old and would undo something.

| It comes | It is no older than | If the opposite or an ending has come since |
|---|---|---|
| On a kept connection | The last reply on that | 307 to the same URL. A caller that is still there follows it, and one that gave up does not. |
| With a proxy's header, as HTTP/1.0, or to a relay whose `http.url` only a proxy can serve | 15 minutes, by TCP's patience | 428: name a version. |

**Rejected.** 428 for every request with no version: it would break each `curl` line in the manual, with nothing in doubt. 307 through a proxy: `curl -f` takes it for success.

**Cost.** Behind a proxy, reversing a ruling within 15 minutes needs a header. So does ending a meeting that soon after a ruling, or ruling that soon after an ending. A caller that keeps connections and follows no redirect must repeat the request.
A proxy that the cluster file does not show, and that speaks HTTP/1.1, adds no header and opens a connection for each request, still looks like a prompt caller. Only 428 for every reversal would stop it, and that would break each direct `curl` that mutes and then unmutes. A relay that has not heard of the later ruling cannot judge by it.

**Tests.** `TestADelayedRulingThatNamesNoVersionUndoesNoLaterOne`, `TestARequestThatIsHeldUpOnAKeptConnectionUndoesNoLaterOne`, `TestADelayedRulingUndoesNoLaterOneThroughAProxyThatOnlyTheFileShows`.

## Beyond a cut

A relay that is cut off cannot know of anything to refuse a held-up request for. So one that reaches under half of the cluster refuses any with no `If-Match` that lets somebody in or on air. Of two halves, one refuses to lift a removal or a mute that it does not know of. `TestADelayedRequestWithOnlyASequenceUndoesNoStrangersRulingBeyondACut` shows it.
Making such a request, and letting it lose at the heal, was rejected: a new one would then lose to an older ruling.

**Fixed since.** The other side had to go on, got the same bytes as from a new request, and so undid a later ruling of the lesser side. That side now confirms none (`TestADelayedRequestUndoesNoConfirmedRuling`).
A request with no version, through a proxy that does not show, lies outside [the fault model](../docs/promises.md#the-fault-model).
