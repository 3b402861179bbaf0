# In a key rotation, two relays with their keys in different orders never link

**Found by.** The review of the release at cb3363e.

**How it showed.** In step 2 of a rotation, one relay restarted. The trunk to a relay that still signed with the old key stayed down for as long as the test ran.

**Cause.** Their opens crossed, and each was answered under its opener's key. Each end then started a link from the other's answer, with keys that the other did not have. Both gave up together, and began again.

**Fix.** The relay with the lesser id answers under its own first key, so both handshakes are one. That alone would part two relays of which one has missed step 1, and which did link before.
So an open also names the keys that its sender has, by fingerprints that change with its nonce. If the lesser relay's first key is not among them, its own opens cannot be read, and nothing crosses.

**Tests.** `key_order_test.go` in `internal/backbone/cascade`.

**Cost.** An open has one more field, of 4 bytes a key, which older relays skip. The fault stays between two relays until the one with the lesser id is upgraded, so do not rotate the key during that upgrade.
An older relay that lacks an upgraded neighbour's first key may not link with it.
