# The Go client kept a status after a move, and forgot unreached relays after a pin

**Found by.** The review of the release at cb3363e.

**Seen.** `layer_not_sent` was a picture's last status, five seconds after it had come back as asked on a new relay. `Unreached` was empty after `UnpinFloor`, though a removal had not reached a relay.

**Cause.** A new relay has no status to take back, and the client passed on only what relays said. A pin's acknowledgement was taken for a ruling's.

**Fix.** The client ends an earlier relay's status itself, once the new one plays that source. One of a source outside the view ends with the new relay's answer. Only rulings set `Unreached`.
A host that is renewed into another role also forgets the raised hands, as a browser does.

**Tests.** `TestAStatusOfTheLastRelayEnds` and `TestAPinLeavesUnreachedAlone`.
