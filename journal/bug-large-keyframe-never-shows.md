# A Go sender with large keyframes never showed a picture

**Found by.** The review of the release at cb3363e.

**Seen.** A screen of 80 kbps with keyframes of 100 kB, on a line of 1 Mbps, gave its viewer no frame in 20 s.

**Cause.** The sender counted the keyframe into the layer's rate, shed its only layer with most of that keyframe unsent, found room again, and asked for another.
Two more limits did the same to larger keyframes: a wait of 1 s for the pacer, and a queue of 512 packets.

**Fix.** A keyframe counts towards the rate only if it follows another within 2 s. A base layer finishes its keyframe before it is shed.
The wait for the pacer leaves out the keyframe's own time, and the queue grows to 4 MiB behind one. A packet can be repaired for 1.5 s from when it left, not from when it was written.

**Tests.** `TestASenderWhoseKeyframeTakesMostOfASecondShowsAPicture`, and `TestAKeyframeThatTakesSecondsIsSentWhole` for up to 1 MB on 400 kbps.

**Cost.** The frames behind a slow keyframe come late, where they were dropped.
