# A reload that reuses a relay's number ends every link

**Open.** `TestAReloadThatReusesANumberEndsNoLink` in `internal/backbone/cascade` shows it.

**How it shows.** A relay has 64 numbers for the relays of its region, and 24 for regions. One that has left the file keeps its number while there are others to give.
So a relay runs out when it has seen a 65th name in its region since it started, or a 25th region. That reload closes all its links. They come back at once, and its streams go on from keyframes.

**Cause.** Tickets name their owners by these numbers. A packet that is on its way could bring the old owner's ticket to be taken for the new one's, and so reach it twice. Ending the links rules that out.

**What a fix needs.** Media and the legend that explains its numbers are not ordered on a link. So the legend must say from which of the link's packets on a number has its new meaning, and the neighbour must drop that ticket from
earlier packets, also from those that parity rebuilds. An older neighbour would not, so its link would still have to end. This has not been built. Waiting for a time would replace a proof by a guess.
