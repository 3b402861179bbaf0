# A voice's first packet is lost, and the recording names 2 s as unheard

**Open.** Seed 13015773 of [the seeded test](one-seeded-test.md) shows it in about one run of 20. The recording is `ready`, and lacks at most a few packets.

**Cause.** After an unmute, every recorder lacked the start of the voice. A packet does not say how long its spell of sound has lasted, so each took the lack to be a second, the longest that a listing can take.

**Not chosen.** To date the lack from the listing, as for a scene. A partition can hold a listing up, and a real break would then go unnamed.

**What to build.** The home could list the number of a voice's first packet after an unmute, which would give the lack's true length.

`TestAPacketThatIsLostAtAnUnmuteIsNoBreak` shows it.
