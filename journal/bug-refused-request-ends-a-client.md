# One refused view ended a client at its next failover

**Found by.** The review of the release at cb3363e.

**Seen.** A view with a tile of source 0, or with 65 tiles, was refused as `bad_request`, and all went on. At the next crash the client ended for good.

**Cause.** Both clients kept the refused view and stated it in the next join. They took a join's `bad_request` as final.

**Fix.** The Go client drops an invalid view and states the one before it. The browser library joins with the last view that a relay took.
A client that has been in no longer ends on `bad_request` or `forbidden`. If its join is refused so, the next leaves out what no relay has judged yet, which then gets a reply of its own.

**Of the same kind, and fixed with it:**

- A request too long to read closes the connection as `bad_request`. That now fails the longest open request, and the client moves.
- A Go speaker renewed into the audience was `forbidden` at its next join. It now resumes with `standby`.
- One relay with a wrong clock or old keys ended a client with `bad_token`. A second relay is now asked, and a renewal that no relay has heard yet is tried.
- A refused hand went up at the next failover.

**Tests.** `TestARefusedViewIsNotStatedAgainAtAFailover`, `TestASpeakerRenewedIntoTheAudienceFailsOver`, `internal/clientcore/invalid_test.go` and `web/test/session.test.js`.

**Cost.** A token that is really bad costs one more join before the client ends.
