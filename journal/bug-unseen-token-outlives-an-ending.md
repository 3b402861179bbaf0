# A token from a fast clock, which no relay had seen, outlived an ending

**Found by.** A review of the fixes to tokens, rulings and webhooks.

**Showed.** The issuer's clock was up to 5 s ahead, and it issued a token that long before an ending. If no running relay was shown it by then, it opened a new meeting, with no rulings.

**Cause.** It is the same, byte for byte, as one that a right clock issues just after the ending.

**Fix.** An ending is dated ahead, and acknowledged only when that date has come: by 5 s at the API, and by 2 s for a host. It is still one ruling, so relays of earlier releases obey it.

**What failed.** A tester of this fix found that a host with a round trip of 500 ms had no reply within 3 s, and was then refused. Twice the wait for its challenge now comes off the 2 s.

**Tests.** `TestAnEndingVoidsATokenThatNoRelayWasShown`, `TestAFarHostsEndingIsAnsweredInTime`.

**Cost.** The reply takes that long, and a token that is issued meanwhile is void too. A host whose relay dies in those 2 s gets `meeting_ended`, and not the list of relays that lack it.

**Clocks 2 to 5 s ahead.** A host's ending missed those, since its reply cannot wait, as below. But its client can. One that says `waits` has the ending dated 5 s ahead, and the `ack` says how much of that is left.
Both our clients return only then, so `EndMeeting` takes 5 s and not 2. If its context ends first it returns an error, where a tester found nil (`TestAnEndingWhoseContextEndsWhileTokensAreVoidSaysSo`). `TestAHostsEndingVoidsAnUnseenTokenFromAClockThatIsFarAhead` failed before. To date every host's ending so would void the tokens that earlier clients issue after their `ack`. So theirs still missed such a token.

**Fixed.** That cost is now accepted, since a refusal only costs time and the other way lets somebody in. Every ending is dated 5 s ahead, and every `ack` has `wait_ms`. A token from that time is told that a newer one is needed.
`TestTheEndingOfAHostThatDoesNotWaitVoidsAnUnseenToken` failed before.

A token that [claims its meeting's generation](versions-from-the-caller.md#generations) is not affected.

## What cannot be known

**Claim.** If tokens claim no generation, no relay can both void every token issued before a host's ending and admit every one issued after its acknowledgement.

**Assumed.** An issuer's clock may be up to 5 s from the relays'. It tells no relay what it issues. A host has the reply within 3 s, and released clients hang up after 2.9 s.

**Proof.** A host ends the meeting at 0 s, and has the acknowledgement by 3 s. A token with `iat` 4 s is first shown at 5 s. Take two runs.

1. The issuer's clock is 5 s ahead, and it issued the token at -1 s. It must be refused.
2. The issuer's clock is right, and it issued the token at 4 s. It must be admitted.

The token is the same bytes in both, and no relay's inputs differ. So all answer alike, and one answer is wrong.
In general, an acknowledgement that comes d after the ending can void tokens from clocks up to d ahead, and no more. The API waits the full 5 s. A host's ending waits 2 s, to leave its reply a second for the way.
