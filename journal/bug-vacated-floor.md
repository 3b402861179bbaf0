# Relays disagree about who speaks, after a speaker has left

**Found by.** The review of the release at cb3363e.

**How it showed.** Source 1 spoke, then source 2, which left. A relay that got its first client 20 s later named 1 as the speaker, while the others named nobody.
If the claim of 2 came from a clock that was ahead, the others also ignored that relay's claims.

**Cause.** Only a source's entry carried its claim. Once that had expired, the relays that remembered the claim had no way to tell a new one.

**Fix.** While nobody has the floor, each head count repeats the last claim, as it does a pin. A relay that knows only earlier claims takes it, and gives the floor to nobody.
One that knows that very claim goes by its own entry, since the other may only be cut off from the speaker. See also [a camera that returned in a cut](bug-floor-kept-across-a-blink.md).

A sibling: a relay remembered a claim's time but not its source. Of two claims with one time, the loser got the floor at its next change, once the winner had left.

**Tests.** `vacated_floor_test.go` in `internal/backbone/cascade`.

**Cost.** Head counts have two more fields while the floor is vacant. An older relay drops them, so it and those behind it disagree as before until it is upgraded.
