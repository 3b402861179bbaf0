# What a person did as their relay died was lost

**Found by.** The review of the release at cb3363e.

**Seen.** In a browser, a hand raised during a hand-over was acknowledged and never shown. A host's mute failed with "servers cannot be reached", and so did muting oneself, which had worked.
The Go client could repeat a mute after its unmute had been acknowledged, or minutes after its caller had given up.

**Cause.** The browser library sent each request once, to whichever relay it had. It noted a hand only at the acknowledgement, which could come after the next join had left.
It took the end of a connection for a refusal of its publications. The Go client repeated every request without a reply, and replies come in any order.

**Fix.** Both clients send a request to each new relay until one replies, and heed only the present relay. A reply also settles earlier requests on the same matter.
A host's request is withdrawn when its context ends, or after 10 s in a browser.
A client that finds itself on stage lowers its hand, since a new relay did not see that happen.

**What failed.** Having `publish` wait for a relay hung `TestAClientOutlastsTheWholeCluster`, and would hang applications that await it offline. It still resolves at once when there is none, and each join states the tracks.

**Tests.** `web/test/changes.test.js` makes seeded changes around a crash, a drain and a pause. `web/test/session.test.js` and `internal/clientcore/roles_test.go` have the single cases.

**Cost.** Calls that failed or resolved at once during a failover now wait for it. There is a new reason, `unconfirmed`.
