# Sound beside video, and a floor that follows it

## Problem

Attendees need the few loudest of any number of microphones, silent ones must cross no trunk, and the floor must
follow speech alike in all regions. The video path was already short of CPU, so none of this could add to it.

## Choices

Only the first option of each was built. The others were set aside by reasoning, not measured.

- **Standing demand, and a gate at the home.** Asking for a voice once the directory says that it speaks would lose
  a round trip of speech at each turn. With demand in place, 0 of 270 turns lose their first packet over trunks with
  1% loss, and 0 silent packets cross. The price: every sounding voice crosses, not only the loudest three.
- **The level is the first byte of the sealed payload.** The link header is full, and readable, which a level should not be.
- **Audio slots are not video slots.** A video slot is a place in a cache, served in paced batches. Sound is pushed
  as it arrives, from its own list of listeners. Video pays one comparison a frame.
- **The floor is judged from the directory.** A home says there whether its voice speaks and how loudly. Comparing
  the audio itself would make every sender's relay fetch all voices, also where nobody listens.
- **A pin rides on each relay's head count**, and only decides who may claim. A ruling on disk would name a participant
  and outlive the meeting; a pin held by the host's relay alone would die with it.
- **Sync by reports, not by timestamps.** Moving video timestamps to capture time would undo the squeezing of replays.
  Instead the audio slot's report follows the video slot, once a second. With a sender whose pictures are 120 ms
  late, the reports agree with capture within 12 ms. Chromium, given one pair, reported sound 15 ms behind the picture.

## Cost

One relay, 250 attendees: 0.30 cores with no sound, 0.44 with one speaker, 0.60 with three slots mostly busy.
`sound.yaml` against itself with no audio: trunk overhead 1.238 against 1.231, control at worst 460 against 285 kbps.
Holding sound for the next video send would save most of the sends, and add up to 33 ms of jitter. It was not tried.

## What went wrong

- Two who began together both claimed, and the floor went 1, 2. A claim now waits 120 ms for the other's entry.
- A 200 ms cough took the floor. Speech was timed only behind the gate, so its first packet counted for 60 ms.
- Trunks kept room for a voice for 3 s after it stopped. With a switch every 2.8 s that was all of them, and on a
  2 Mbps trunk base layers were shed for silence (simulator seed 164). It is now 1 s.
- The Go client turned congestion control off when any track had no RTX, which a microphone never has.
- I expected sender reports alone to keep a browser in step. Chromium dates its playout only for slots that share
  a stream, and our answers gave each slot its own.

## Under faults

Simulator seeds 1 to 1,000 with sound in every meeting: 6 failed, each with a thin trunk or a partition.

- Seeds 730 and 942 prompted a change to the audit. A notice excuses a slot when a trunk has less than 1.5 times its
  base layers, and that left out the voices, which go first. It now counts one voice a meeting, which widens the
  excuse by 48 kbps a meeting and changes nothing without sound. Lost sound itself has no such excuse.
- 589 and 928 are split regions, and fail without sound too.
- 110 (16 of 590 base packets overflow) and 432 (a base layer is shed for 2 s after a takeover) fail only with sound.
  Both have five meetings on trunks of about 3 Mbps. They are not traced.

Without sound, seeds 1 to 30 take the same 3,994,251 steps before and after this work.
