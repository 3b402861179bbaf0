# A tile played a lower layer for 3 s with no notice

**Found by.** The review of the release at cb3363e.

A slot that plays below its target is told so after 1.8 s. That wait began again when the viewer changed relay, and at each new incarnation of the source.

A viewer that comes without the layer is now told at once (the regression `a-move-starts-the-wait-for-a-notice-again-882`).
Otherwise the wait counts from when the slot began to lack what is due, whatever changes meanwhile (`TestASendersMoveDoesNotPutOffTheNoticeOfALowerLayer`).

At first it also ran on under another notice, so the end of a squeeze was followed by a false `source_stalled`.
