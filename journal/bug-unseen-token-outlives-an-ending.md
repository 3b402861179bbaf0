# A token from a fast clock, which no relay had seen, outlived an ending

**Found by.** A review of the fixes to tokens, rulings and webhooks.

**Showed.** The issuer's clock was up to 5 s ahead, and it issued a token that long before an ending. If no running relay was shown it by then, it opened a new meeting, with no rulings.

**Cause.** It is the same, byte for byte, as one that a right clock issues just after the ending.

**Fix.** An ending is dated ahead, and acknowledged only when that date has come: by 5 s at the API, and by 2 s for a host. It is still one ruling, so relays of earlier releases obey it.

**What failed.** A tester of this fix found that a host with a round trip of 500 ms had no reply within 3 s, and was then refused. Twice the wait for its challenge now comes off the 2 s.

**Tests.** `TestAnEndingVoidsATokenThatNoRelayWasShown`, `TestAFarHostsEndingIsAnsweredInTime`.

**Cost.** The reply takes that long, and a token that is issued meanwhile is void too. A host whose relay dies in those 2 s gets `meeting_ended`, and not the list of relays that lack it.

**Open.** A host's ending misses such a token from a clock that is 2 to 5 s ahead, and a far host's from one that is less ahead. `TestAHostsEndingVoidsAnUnseenTokenFromAClockThatIsFarAhead` shows it.

**Why no full fix is possible.** A host must have the reply within 3 s, and released clients hang up after 2.9 s. Take an ending at 0 s, and a token dated 4 s that is first shown at 5 s.
A clock that is 5 s ahead may have issued it at -1 s, so it must be refused. A right one may have issued it at 4 s, after the acknowledgement, so it must be let in. The relays see the same in both cases.
