# A slot that the answer had accepted got nothing

**Found by.** The review of the release at cb3363e.

The answer accepts each section with its own codecs, but the edge went by the first slot's alone. With a first slot of only H.264, no VP8 played.
The other way round, a slot was sent a codec, payload type or header extension that it had not agreed to. Audio slots had the same fault.

Each slot now has its own formats. A source takes a slot that has its codec, if need be from a less important one, and moves when its codec becomes known.
Slots of one kind are sent only the extensions that all of them have.

To answer every slot with the codecs that all share would have been shorter, but would have stopped offers that work today.

**Limit.** A source is not moved only to make room for a less important one, which then has `no_slot`.

**Tests.** `TestEachSlotIsSentOnlyItsOwnFormats`, `TestEachAudioSlotIsSentItsOwnPayloadType`, `TestASlotIsUsedForTheCodecThatItsSectionHas`.
