# A voice that came on air at a heal was named as unheard

**Fixed.** A meeting was ended, and recorded anew, while a speaker's relay was beyond a partition. The new recording was `ready`, but warned that 4 s around the heal might be unheard on that relay. It lacked at most a few packets.

**How it was found.** Seed 14013650 of the seeded test, one of about 14,600. It showed on 14 of 88 tries.

**Cause.** We guessed that the ending closed the speaker's session, and that recorders took its silence for a break. A trace of their events showed that the voice went on.
The ended meeting's scene had kept it off air at its home, until the ending got there at the heal. The recorders had known of no scene for seconds, so to them it was a voice in the middle of its speech.
Its listing said that it had begun 10 s before, and so each took the lack before its first packet to be a second, the most that it can be.
Any scene could do this, if a home heard of it over 0.4 s after the recorders.

**Fix.** Coming on air is an opening, as [the end of a rest](bug-a-lost-first-packet-is-named-unheard.md) is. The home lists the timestamp of its first packet on air, which gives the lack's true length.
A home's cascade hears of a scene just before its edge, so a recorder may have a packet from before that timestamp. It then lacks nothing.

| Option | Verdict |
|---|---|
| **List the first packet on air** | Chosen. The plan passed 400 of 400 tries. |
| List the last packet off air | It needs no change in the recorder, and passed 100 of 100. But it adds a packet to each lack, and made 360 ms into 420. |
| Have the edge mark packets as off air, so that both agree | A mistake there would silence a speaker, to spare a warning. |
| Excuse a voice that is first listed at a heal | Words that were on air and lost would go unnamed. |

**What is left.** The recorders ask for the voice only once they have its listing, so the lack can be real. In 27 of the 400 tries the best recorder lacked something, and at most 300 ms.
Over 0.4 s it is named, and rightly. The seeded test would call that unexplained in this plan, where nobody listens after the ending and a scene's decision overlaps it.
A home of an earlier release lists no such opening, so its voices can still be named needlessly.

**Tests.** `TestAListingSaysWhereAVoiceCameOnAir` and a row of `TestABreakInAVoiceIsNamedUnlessSomeRecorderHadIt` fail on every run without the fix, and another row there wants a true loss named.
`TestAVoiceThatComesOnAirAtAHealIsNotNamed` failed on 6 of 10. The plan is kept as `a-voice-comes-on-air-at-a-heal.json`.
