# A ruling that no longer stood could end a pin

**Found by.** A reading of the code.

**Showed** in a test of the store. A relay that fetched a meeting's rulings forbade the sources of everybody who had once been muted, removed or sent to the audience.
A forbidden source whose sender is between relays is dropped, and a pin on it ends. A failover brings about both the fetch and the absence.

**Cause.** Any ruling that was news to the relay counted, even one that an ending had set aside, that had lapsed, or that was overruled under its holder's other name.

**Fix.** A ruling forbids only what its participant's standing forbids. Rulings are fetched newest first, so whatever overrules one is known by then.

**Limits.** The store has no token to go by. So it still counts a place in the audience against somebody who has since come back as a host, and does not match a hashed name with its `sub`.

**Tests.** `TestAFetchedRulingForbidsOnlyIfItStands`.

**Cost.** A few lookups for each ruling.
