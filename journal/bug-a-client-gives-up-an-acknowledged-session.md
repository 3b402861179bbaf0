# The Go client gave up a session that had been acknowledged

**Found by.** [A void run](thirteenth-runs.md) on a host that withheld half of all cores, where `acks_survive` broke 76 times with no fault.

**Showed.** In the one example that was kept, a Go client left an acknowledged session for a new one. That run was not repeated. These are the ways there that the code had, and each test failed before its fix.

| Cause | Fix | Test |
|---|---|---|
| A first join was acknowledged and got no media. Any other relay's refusal then ended the client, as it ends a newcomer. | A patient client goes on trying. Any other still gets its error from `Join`. | `TestAnAcknowledgedJoinWithNoMediaOutlastsRefusals` |
| Such a client also took `overloaded` for a refusal, which is meant for new attendees. | It joins that relay as a last resort. So does a client with `Config.Resume`. | `TestAnAcknowledgedJoinWithNoMediaIsNoNewcomerToAnOverloadedRelay` |
| The `ack` came from a draining relay that the client was leaving, and was ignored. At the next relay's `no_quorum` it began afresh. | An `ack` counts on either connection. A client that does begin afresh hangs up on both. | `TestAnAcknowledgementCountsOnAConnectionThatIsBeingLeft` |

The browser library never begins afresh on `no_quorum`, and a first join that fails is an error to the page.

**Cost.** A client that begins afresh in the middle of a handover has no picture until its new join has one.
