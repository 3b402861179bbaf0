# The browser draws on canvases

## Problem

A relay puts sources into a fixed set of slots and tells nobody which: each packet's CSRC names its source. So a slot's
track shows one person, and at the next frame another. A page must never show one person's face under another's name,
and should not go black when the speaker or the relay changes.

## Options

- **A video element for each tile, whose `srcObject` changes.** It starts blank at each change, and shows the slot's next
  source until the page has noticed. Reasoned, not built.
- **A message that names each slot's source.** It races the media, and is one more message for each attendee at each
  switch. Not built.
- **A hidden video for each slot, and a canvas for each tile.** `requestVideoFrameCallback` gives a frame's RTP timestamp,
  `getContributingSources()` gives each source's last one, and a frame is drawn only when its source is certain. Chosen.
  A failover keeps the last picture for free. It costs a copy a frame, and rules out picture-in-picture.

From a whole frame to its drawing took 27.6 ms at p50 and 71.8 ms at p99 (6,228 frames, three headless Chromiums with no GPU).
That includes the jitter buffer and the decoder, and the pictures were the lab's tiny ones.

The tests' cameras each film one colour, and every drawn frame's centre pixel is checked against its name.

## What failed

- **Firefox drew 2 frames in 3 s**, while decoding all of them. Its contributing sources stay exactly one frame behind
  the picture. Holding each frame until the next would never show a still screen's last change. Now a frame goes to the
  slot's last source if that is still in the view, since a relay then leaves it in its slot. So in Firefox the first frame
  of a new source is dropped.
- **One black frame** was drawn after a failover on a starved machine. The likely cause is a first callback that comes
  before the element can be drawn, so that is now checked. It was seen once, and not traced.
- **The colour check failed in 3 of 8 runs**, which looked like broken decoding. A green of (30, 200, 30) arrived as
  (36, 250, 29), at the edge of the tolerance. That fits full-range BT.709 read as limited BT.601: the relay does not carry
  the colour-space extension. The tests then filmed pure primaries, which only hid it. It has since been [fixed](colour-space.md).
- **A still screen was called stalled** after 1.8 s, so the page would have dimmed every slide. Saying nothing would break the promise
  that 3 s without media has a notice. It now has a reason of its own, `source_still`.
- **Chromium's second fake camera** gave no video at all, which was first taken for a fault of the page. The third works.
- **A new speaker was drawn as the last one**, once in a test on two cores. Four tabs on one or two cores, with a switch every 650 ms, did it about
  60 times in four runs of 70 s. We suspected the guess that Firefox needs. But in every case the contributing sources agreed with the callback, and the
  element had moved on to a later frame. Now the picture is copied into a `VideoFrame`, and drawn only if its timestamp is the callback's. The same
  runs then drew none wrongly, and about 40% fewer frames; with CPU to spare it draws as many as before (164 against 162). A browser whose stamps
  never agree is not checked, and we did not test whether Firefox's do.
