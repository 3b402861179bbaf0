# A leave reported success though no relay had heard it

**Found by.** The review of the release at cb3363e.

**Seen.** A Go `Leave` ran out of time, a second returned nil, and the session could still be resumed. In a browser, `leave()` during a failover resolved at once, and the speaker's last picture stayed for 20 s.

**Cause.** The Go client recorded `Close` and an acknowledged leave alike, as no error. The browser library ignored the outcome of its request, and stopped looking for a relay.

**Fix.** `Close` is recorded as `ErrClosed`. The browser library stops sending at once, finishes its failover, and leaves there. It rejects with `unconfirmed` if no relay has acknowledged that in 4 s, which is how long the Go client tries.

**Tests.** `TestASecondLeaveReportsNoSuccessThatNoRelayConfirmed`, and `web/test/session.test.js`.

**Cost.** `leave()` can now reject, and take 4 s.
