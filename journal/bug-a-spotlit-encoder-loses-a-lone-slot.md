# A WHEP player loses a spotlit encoder's sound to a quieter person

**Open.**

**Found by.** A tester of the clients. It is what is left of [an encoder's one level](bug-an-encoders-sound-has-one-level.md).

**Shows** with no fault. A host spotlights ffmpeg, which plays at -6 dB. While a person talks at -17 dB, a WHEP player hears only the person. A listener with a second audio slot hears both.

**Cause.** ffmpeg states no level, so its sound counts as -40 dB. A WHEP player has one slot, and any voice of -33 dB or louder takes it.

**What we tried.**

| Try | Outcome |
|---|---|
| Keep the slot for a spotlit encoder | One that only hisses then keeps every person from the player, for as long as the spotlight lasts. `TestASpotlitEncodersHissKeepsNoSlotFromAPerson` fails. |
| Tell the level from the packets' size | With ffmpeg's defaults, 4 s of noise took 32,628 bytes, and 32,720 when it was 51 dB fainter. |
| Decode it, with `github.com/pion/opus` v0.2.0 | Outside the relay, this worked. On ten streams of libopus, in all three modes, the median level was within 1 dB of ffmpeg's mean. A stream took 0.2 to 0.4% of a core and about 200 KB, and 560,000 damaged packets caused no panic. |

The decoder stayed out, since it would run a large new parser on clients' bytes and there was no time to prove that in the relay.

**Left to try.** Have the encoder's home measure each packet, no faster than real time, and pass that level on. Its listing must say so, because such a voice is never masked and gives way to the stage, and relays now know it by its level.

**Tests.** `TestASpotlitEncoderKeepsALoneSlotFromAQuieterPerson`, which is expected to fail.
