# A voice's first packet was lost, and the recording named 2 s as unheard

Seed 13015773 of [the seeded test](one-seeded-test.md) showed it in about one run of 20. The recording was `ready`, and lacked at most a few packets.

**Cause.** After an unmute, every recorder lacked the start of the voice. A packet does not say how long its spell of sound has lasted, so each took the lack to be a second, the longest that a listing can take. The same held after any silence.

**Fix.** The home lists the timestamp of a voice's first packet after a rest, in the update that already carries its new rate. That gives the lack's true length. The listing may come after the packets, so a recorder waits a second before it notes such a break.
A shorter pause than a rest leaves a gap of at most 0.4 s, which is never named. With an older relay on the way, a lack still counts as a second.

| Not chosen | Why |
|---|---|
| To date the lack from the listing, as for a scene | A partition can hold a listing up, and a real break would then go unnamed. |
| To list the packet's number | Packets differ in length. |
| A mark in each packet | The first byte of a sound has no bit to spare. |

**Tests.** `TestAPacketThatIsLostAtAnUnmuteIsNoBreak`, and the rows on a spell's start in `TestABreakInAVoiceIsNamedUnlessSomeRecorderHadIt`.
