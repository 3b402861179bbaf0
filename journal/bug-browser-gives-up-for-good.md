# The browser library gave up where it could have gone on

**Found by.** The review of the release at cb3363e.

**Seen.** A token expired while the client was offline, and the meeting ended when it was back, without a call for a new one. A client that only sends failed at a `full` hello.
If the relay of a link died while the person was in the lobby, they could not join.

**Cause.** Failures of any kind used up the tries for a token, and a failed fetch counted as having none. `full` was applied to everybody. The relays that a hello names were not passed on.

**Fix.** Only refusals of the newest token count. The library waits for an application server that fails or hangs. A sender ignores `full`, as in Go.
`checkToken` and `Meeting` give `relays`, and `checkToken` takes several.

**Tests.** `web/test/session.test.js`.

**Cost.** Given addresses are dialled 100 ms apart and not all at once, so that a long list floods nobody.
