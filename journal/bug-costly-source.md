# A source of tiny packets starved another tile

**Found by.** The review of the release at cb3363e.

A layer's rate was that of its payloads, and links added 8% for headers. With payloads of a few bytes the headers are most of the cost.
Such a source seemed to fit a thin line, filled it, and froze the tile beside it with no notice.

The sender's home now counts the headers of small packets, once a layer has over 60 packets a second. Ordinary layers' rates are as before.
Counting them for every packet was tried first, and moved the listed rate of every small layer.

The first reproduction went on failing, because all its frames were keyframes. Those counted for at most half of the other frames, so that one slide does not
look like a rate, and a stream of nothing else was listed at 10 kbps. What most quarters of a second have of keyframes now counts in full.

`TestASourceThatCostsMoreThanItsLineStarvesNoOtherTile` has both.
