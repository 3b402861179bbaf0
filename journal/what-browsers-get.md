# What real browsers get

**Problem.** The lab's clients end a switch when a keyframe arrives, and show nothing of an encoder. `bench/browsers` measures headless Chromium 156 instead, with no GPU and 55 ms of network.
Its camera was a clip from Debian's `forensics-samples-files`. These are medians of 8 to 10 tries, on five cores of a full machine, where equal builds differ by about 30 ms.

| Change, by itself | Before | After |
|---|---|---|
| Screens have no temporal layers | 38 dB, 1.77 Mbps, drawn in 408 ms | 48 dB, 1.07 Mbps, 423 ms |
| A request makes a keyframe of one layer | 6 keyframes a switch | 2 to 2.8 |
| The tile's last frame goes on the stage at the notice | `take_floor` to any size in 136 ms | 103 |
| Keyframes are asked for while a claim waits for rivals | First word to full size in 590 ms | 536 |
| The page's view is in the join | Full stage in 592 ms, all eight cameras in 668 | 466 and 513 |
| An unwatched high layer pauses | 2.15 Mbps and 0.9 cores | 0.65 Mbps and 0.35 cores |

| All together, with 34 idle others | fc06ac9b | Now | Target |
|---|---|---|---|
| `take_floor` to full size | 194 | 198; 224 and 236 in two runs of drafts | 200 |
| First word to full size | 615 | 520 | 500 |
| Stage delay after switches | 148 to 158 | 148 to 160 | 190 |
| Join to the full stage, alone | 559 | 406 | 380 |

The slides are a canvas of dense text, and no real screen was tried. A first word's claim still takes 240 ms of speech and 120 for rivals.

## The pause

The source's home sees all demand, so it decides. The layer **stays listed as live**: viewers, recorders, office relays and older relays ask for it as ever, and need know nothing.
Listing it as stopped would have kept them from asking. For the same reason a layer that has stopped by itself is never paused.
A pause belongs to one connection, so a failover ends it. After a pause `take_floor` took 270 and 282 ms, against 211, and a first word 487 and 517.

## A sender that is short of CPU

Chromium was told of overuse for 50 s. That verdict ignores any relief, so it shows each design's steps and not where they would stop.

| Design | The stage's width, step by step | Kept |
|---|---|---|
| Scale factors, as before | 960, 320, 240, 80 | No |
| `scaleResolutionDownTo`, in the commit "Keep a starved camera's lower layers at their sizes" | 640, 320 | No |
| Keep the sizes, and let the library give the top layer up | 960, 640, and then only fewer frames | Yes. The sender goes from 0.86 cores to 0.65 and 0.3. |

When the top layer stops, viewers still get the base layer for 0.3 s, until the medium one has a keyframe.

## Video elements

The page took 0.96 and 0.74 cores with canvases, 0.69 and 0.50 with video elements in their place, and 0.40 and 0.34 with nothing drawn.
That saves a third with no GPU, but an element [can show one person under another's name](pictures-on-canvases.md), and goes blank at a failover. Canvases stay.
