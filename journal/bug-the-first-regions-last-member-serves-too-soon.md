# The first region's last member admitted a removed person as it returned

**Found by** a tester of [the fix for a last member](bug-the-last-member-is-a-second-cluster.md). With the chart, the first region joins only at itself. Another region had been recovered without it, and had removed somebody.
That person got in for about a second at the first region's start.

**Cause.** The relay went by its disk as soon as no member answered. Only the other region could tell it otherwise, and tries every 0.6 s.

**Fix.** If no member answers, and its roster has no member in some region of a file that lists no relay, it listens for 3 s first, as founders do.

**Cost.** Those 3 s, at a start of the first relays of such a cluster.

**Test.** `TestTheFirstRegionsLastMemberServesOnlyOnceItCanHaveBeenTold`.
