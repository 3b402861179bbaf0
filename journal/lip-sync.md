# Lip sync when voices and cameras change slots

## Problem

A browser synchronises one audio and one video track that share a stream, fixed when the connection is made. The meeting page has three
slots for voices and ten for cameras, and any voice may go with any camera. So it played each as soon as it could.

To measure it, a speaker's camera turns white as its microphone's pitch rises, and a viewer notes when each change is played. With prompt
encoders the sound came 3 to 55 ms after the picture, which hid the problem. With one encoder made 200 ms late, all of that showed.

## Options

| Option | Verdict |
|---|---|
| Keep the speaker in one fixed pair of slots | A switch would lose the tile that is already playing. Reasoned, not built. |
| Make both jitter buffers equally long | It cannot see a gap that arose before the last mile. Not built. |
| A message with each tie | One more message for each attendee at each switch. Not built. |
| Read sender reports in the page | The statistics give a report's date and not its timestamp. |
| Date each packet of sound, and hold the early one with `jitterBufferTarget` | Chosen. |

`getContributingSources()` shows the `abs-capture-time` of the sound that is playing. The relay already knew each sender's tie, and writes
the date that the camera's slot gives to the same moment. A video slot's clock now counts from 1900, so a frame's timestamp is its date, and
video packets need no extension. Clients that do not offer the extension cost nothing.

The rule has no integrator. The lead, plus the sound's wait, less the picture's, is a gap that holding does not change. Each buffer is then asked for
at least the other's wait and that gap, and a request below what a buffer needs anyway has no effect.

## Results

The median of each turn, in ms of sound after picture, on a busy 32-core machine:

| Encoders | Before | After, three runs |
|---|---|---|
| Prompt | 21 to 25 | -9 to 23 |
| Picture 200 ms late | -167 to -181 | -59 to 16 |
| Sound 200 ms late | 238 to 245 | -10 to 18 |

With two prompt speakers taking turns of 3 s, and a viewer 60 ms away, 30 of 30 single changes were within 80 ms, and 27 of 29 with 3% loss.

## What failed

- **A new speaker's first seconds were not corrected** (-94, -158, -148, then 6 ms). Chromium's first audio report comes seconds after it connects.
  Senders now offer the extension too, and its first value stands in for the report.
- **With a noisy picture only 17 of 30 changes were within 80 ms**, which looked like a backlog after each switch. A clock drawn into the picture showed that
  frames were as fresh as ever, but that only about 7 came each second. A change was seen late because its frames were missing.
- **A fourth voice inherited a held slot**, and was 66 to 164 ms late at first, because Chromium drains its audio buffer slowly. The picture now follows the wait that the sound
  has, and not the one that it needs: -25 to 5 ms.
- **Single changes that were 400 to 500 ms off** looked like a wrong hold. In the two that were traced the holds were right, and the picture had started from a cached keyframe, which was on screen for 16 to 33 ms.
- **A late picture's turn still starts badly**, by 50 to 115 ms, and once by 350 ms for over a second, which was not traced. Chromium lengthens its audio buffer by stretching
  speech. A delay node would act at once, but might hide the sound from echo cancellers, and was not tried.
- **On two cores the test failed**, with sound 100 to 400 ms late. Its five pages needed 3.3 cores. Its speakers now neither watch nor are drawn, which takes 1.8.

The price is that a prompt speaker's picture is usually held 20 to 40 ms, to match the sound's way to the loudspeaker.

We suspected the 350 ms to come of a wrong first tie. In 16 more turns with four senders each, no later capture time was 40 ms off the tie in use, and in 30 turns the fault
did not return. Under load, two traces show a smaller one of the same kind: just after the switch the picture itself came 120 to 220 ms later than usual, while the sound was still being stretched.

## The start of a turn

A change of colour every 700 ms could not show what happened between changes. The camera now shows a clock in bars, and the microphone's pitch rises with it, so every picture has an error of its own.
That showed two faults at once.

**A late picture's turn began 130 to 150 ms out,** and took 8 to 12 pictures to come within 80 ms. The page learns the gap only once the voice plays, and Chromium then stretches the sound.

| Option | Verdict |
|---|---|
| A delay node in the page | It still learns the gap too late, and may hide the sound from echo cancellers. Not built. |
| Delay the sound at each listener's relay | A queue for each listener. Not built. |
| Delay it at the speaker's home, which has both clocks before anybody speaks | Chosen. Such turns now start within 70 ms, and no voice inherits a long hold. It also serves Firefox and plain players. |

The price is that everybody hears that speaker later, also those who do not watch them. Senders whose pictures are under 50 ms late pay nothing.

**The picture could go back in time.** A stage that changed layer started at once from a cached keyframe, and replayed from there. In a test of the edge, with a keyframe that another viewer
had asked for 400 ms before, it went back by 339 ms. The replay's timestamps are squeezed, so the page cannot tell, and on a line with little room it lasts as long as the backlog does.
That fits the error of 350 ms in size and in coming just after a switch. The run itself was not recorded, so this is not proof. While a client that takes dates hears the voice, its slot now waits for a fresh keyframe.
A slot with no picture still takes the cached one: in Chromium that was one picture, 280 to 290 ms old, in 2 of 4 such starts.

**A wrong lead.** The first picture of a run was often 150 to 200 ms ahead of its sound. The test took a picture's speaker from the stage's label, which changes first. Each picture now names its speaker in two more bars, and that error went.
