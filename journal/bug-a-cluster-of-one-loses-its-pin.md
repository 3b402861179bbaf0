# A cluster of one relay loses its pin at a restart

This is open.

**Found by.** The author of [the fix for lost pins](bug-pin-lost-with-its-relay.md), by reading.

**How it shows.** A host pins a speaker, and the relay acknowledges it. The relay restarts and the clients resume, but nobody is pinned. The host can pin again.

**Cause.** A pin is kept only in the memory of relays, and this cluster has no second one.

**Not tried.** A fix would save the pin before it is acknowledged. That needs a new stored record, and a rule for a saved pin whose source or meeting ended while the relay was down.
Refusing every pin in such a cluster would be worse than the bug.

**Test.** `TestAPinOutlivesARestartOfAClusterOfOne`, which is marked as expected to fail.
