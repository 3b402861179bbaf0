# Two webhook reporters outbid each other, and nothing ended

**Found by.** A tester of the operator's tools.

**Showed.** Three regions were all joined, and one had `transit: false`. While the trunk between the other two was cut, no `source.ended` or `meeting.ended` came, and later meetings of a name were never reported.

**Cause.** Each side reached a majority, and had a first relay. The two did not hear each other, so neither yielded. They outbid each other every second, and an end takes two looks by one reporter.

**Fix.** A reporter says how many relays it reaches, and a relay that has reached more for 3 s takes over, later by a second for each place in the file. So the region in the middle reports for all.
Where nobody reaches more, as in a ring, a voter names the reporter that it follows. Of two that do not reach each other, the one with less reach or the higher id yields, for as long as that voter names the other.

**Tests.** `TestARelayThatReachesBothSidesOfACutReportsForBoth` and `TestTwoReportersThatDoNotReachEachOtherDoNotFight`.

**Cost.** Two new fields between relays. An earlier release ignores them, and still fights. What lies beyond the reporter's reach is not reported, as in any cut.
