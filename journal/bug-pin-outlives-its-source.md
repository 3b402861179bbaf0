# A pin outlived its source, and took the floor when the camera came back

**Found by.** A tester of the fix for [sources that outlived a resume](bug-source-outlives-a-resume.md).

**Cause.** Only the relay that wrote a source's end lifted its pin, and only if it knew of the pin by then.

| How the source ended | Who lifts the pin now |
|---|---|
| A relay that was new to the meeting wrote the end. | Any relay that has the pin and an end that is no older. |
| The end and the pin crossed on a trunk. | The relay that made the pin. |
| A host muted it while its sender was away. | Each relay that drops it. |
| It expired. | Each relay that has its sender as absent, reaches every region, and is not apart. |

**What we ruled out.** Lifting at every expiry, or at any end. The first loses a pin whose source is live beyond a cut. The second loses a pin to an older end that comes late.

**What stays.** A source that expires while a region is out of reach keeps its pin, since a relay cannot tell that from a sender who has moved there.
So it does on a relay that has lost the greater part of its cluster. If the camera comes back in the same session, it is pinned, and a host can unpin it. `TestAPinEndsWithASourceThatExpiresInACut` shows it.

**Tests.** `pin_end_test.go` in `internal/backbone/cascade`.

**Cost.** None on the wire. Relays of the last release take the lifted pin from the others.

**What a tester of this fix found.** An encoder cannot move, so it lost its pin when its relay was cut off for 20 s. Its pin now ends at an expiry only if it is known to be lost (`TestAnEncodersPinOutlivesALongCutOfItsRelay`).
