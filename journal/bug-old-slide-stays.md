# A resting screen's viewers stayed on the old slide

**Found by.** A tester of the two clients.

**Seen.** The sender had sent the next slide, and viewers showed the last one until another came. The relay said `source_still`.

**Cause.** Each check for a loss waited for later packets, and a sender that rests has none.

| Case | Fix |
|---|---|
| The encoder left the slide out of one layer. A layer stopped only after ten frames of the others. | That layer is asked for a keyframe, and has stopped if none comes. Its old picture is not repeated. The browser library also [repeats the slide](bug-resting-canvas-after-a-move.md). |
| The sender's line lost the slide's end, or all of it. | The home asks for the numbers beyond the highest, when a frame has no end or a report counts more than came. |
| It lost the middle, and then the requests. | At rest, missing packets are asked for again at each report. The Go client keeps a resting layer's last packets. |
| It lost all of the first frame. | A report from a track that is not listed brings a request for a keyframe. |
| The viewer's line lost the slide and the one packet of padding behind it. | The padding is repeated until the viewer reports it. |
| The viewer then waited up to 8 s for a keyframe. A browser asks 3 s after any last frame, and had used up its allowance. | Such requests may use only one of the three. |

**Chromium's estimate.** It fell from 5 Mbps to 95 kbps after a slide, which is why the upper layer was left out of the next. The relay's feedback is not the cause.
Chromium's event log shows a probe that it made at rest for 96,000 bps, and measured from that feedback as 95,758. It took that for the line's rate.
With no relay, between two connections of one page, it falls in the same way if the sender has an audio section, and not if it has none.

**What failed.** Calling a layer stopped as soon as another has a later frame, on paper: a keyframe for one newcomer would have stopped the others.
The first fix counted the wait from the last packet of any layer, so a sender that answered on the wrong layer put the notice off to 5 s.

**Cost.** A keyframe that a resting sender makes for one layer brings a request for each of the others. A viewer with no transport-wide feedback gets 100 packets of padding after a slide.
A sender that counts its padding, as Chromium does, is asked for numbers that it has not used, and ignores that.

**Tests.** `TestALayerThatLacksTheLastSlideCatchesUp`, `TestViewersLeaveALayerThatCannotCatchUp`, `TestFramesOfOtherLayersDoNotPutOffThatNotice`, `TestWhatARestingSenderLostIsAskedFor`, `TestAScreenWhoseOnlyFrameWasLostIsAskedForAnother`,
`TestALayersLastPictureIsRepairedForAsLongAsItRests`, `TestASlideThatCameInAViewersOutageIsShownAfterIt`.
