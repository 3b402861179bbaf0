# `recover` crashed a relay that waited to join

**Found by** a tester of the operator's tools. It took a waiting relay with a new name, or a file that lists a relay.

**Cause.** The region of a relay that the roster lacked was looked up in the links' layout. A relay that waits to join has none.

**Fix.** It is looked up in the layout that the relay came from.

**Test.** `TestANewRelayIsRecoveredWithThoseThatWait`.
