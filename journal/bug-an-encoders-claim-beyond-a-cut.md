# An encoder took a person's floor at a heal, and a backup on a survivor never got it

A tester of WHIP found both. An encoder that began beyond a cut had the stage everywhere after the heal. And when one of two relays lost power, the backup on the other left the stage empty for good.

**Cause.** An encoder's home took silence for an empty floor, and its claim was as good as any. The only guard was that a stranded relay claimed nothing, though it may be the only one alive.

**Fix.** The guard is gone. An encoder's claim is marked as standing in, unless a pin calls for it. The home of the source that it displaces knows whether that is still there, and then claims the floor back, just above it.
Encoders are in one strict order for that, or two would outbid each other for ever.

A tester of the fix found that an encoder which ended before the heal emptied the stage, since the mark was read from the holder's entry. It now stays with the claim, also a vacated one.

Giving the claim the lowest possible version was rejected by reading: a recorder that remembers an ended claim would ignore it, and it still beats a person of whom the far side had heard.

**Cost.** One more field in a source's entry and in a count, which older relays skip. At a heal, viewers can be told of the encoder for a round trip to the person's home.

**Tests.** `TestABackupOnTheOnlySurvivorGetsTheFloor`, `TestAnEncoderBeyondACutLeavesAPersonTheFloor`, `TestAnEncoderThatEndsBeyondACutLeavesAPersonTheFloor`, `TestABackupThatWasCutOffGivesTheFloorBack` and `TestEncodersThatBeginTogetherSettleOnOne`.
