# Media on a link that has just closed is dropped

**Found by.** The review of the release at cb3363e.

**How it showed.** In a partition, a gateway closed its link to take another. The far end sent a keyframe before it heard of that. The stream then waited a second for the next, beside higher layers of others.

**Cause.** A closed link was forgotten at once. What was on its way had spent its tickets, so nobody could send it again.

**Fix.** A trunk's link that has ended still delivers media, and mends it by parity that comes, for a round trip and a lease after it last heard its peer. It sends nothing.
A relay that wakes from a longer pause thus reads no backlog. A reload ends it, since numbers and keys may have changed.

**Test.** `TestMediaThatIsOnItsWayWhenALinkClosesIsTaken`.

**Cost.** None. A loss in those last packets cannot be reported, and still takes a keyframe.
