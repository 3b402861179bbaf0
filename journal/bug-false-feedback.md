# A viewer's false reports drew many times its view

**Found by.** The review of the release at cb3363e.

A viewer that asked for 1.5 Mbps and made up its transport-wide feedback was sent up to 78 Mbps.

Reports say when the next train of padding is due, and how large it is. A train that was not reported was repeated at once, for up to 2 s,
and the next false losses began another search. Trains that were said to arrive at once doubled in size each time.

Counting unreported trains would have closed one of those ways. So a viewer's trains have an allowance that no report changes:
half of the view's rate or 1 Mbps, saved up for 10 s. Honest lines do not reach it. Trunks have none, since their far end holds the cluster key.

`TestFalseFeedbackDrawsLittleMoreThanTheView` tells four kinds of lie at three speeds. They drew up to 18 Mbps, and now draw under 4.
