# Layers are ranked by their pictures

**Problem.** OBS names its simulcast layers 0, 1, 2, largest first. We took the offer's order unless we knew the names, so `high` was
the smallest picture and the base layer the fattest. It was tried with OBS's WebRTC library and OBS's kind of offer, not with OBS.

| Option | Verdict |
|---|---|
| Add `0 1 2` to the table of names | Not built. Other senders number upwards, so the name says nothing. |
| Hold all packets until every layer has shown a keyframe | Not built. Chromium starts its upper layers seconds later, so every start and resume would wait for a timeout. |
| Rank by measured rate | Only for layers of one size. A rate takes half a second to measure, and on a still screen a large layer can cost less than a small one. |
| **Start in the offer's order, and move when keyframes contradict it** | Chosen. A sender whose order is right pays nothing. |

A layer that moves loses its chain, and waits for a keyframe. The first contradiction therefore turns the whole order over:
with OBS only the largest layer has been forwarded by then, and the base layer starts in its right place. A moved layer's sequence
numbers rise by whole cycles, so no relay takes them for packets that it has seen. The same step now serves a source that is published again.

With three H.264 layers of 1280, 852 and 426 pixels, Chromium gets 1280 for `high` and 426 for `low`, and 29 frames a second on a 1.2 Mbps line.

**Wrong guess.** We first thought that only a change of size could make two layers look upside down for a moment. A test showed
another way: a layer resumes at its old size just before its neighbour shrinks to make room. So sizes are compared only among layers that still
send half a second after any has changed size or resumed.

OBS can offer four layers. The answer takes all four, and the second largest is dropped at the home.

## A feed with one layer

Such a feed is `low`, so everybody who asked for `high` was told for good that it was lowered. Rates cannot tell it from a camera whose upper
layers have stopped, which does deserve a notice. The directory now says which layers a sender does not have. The browser library negotiates three layers
and turns some off for a small camera. From outside that looks like a congested sender, so it states their number when it publishes.
