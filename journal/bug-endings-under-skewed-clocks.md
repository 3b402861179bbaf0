# Endings went wrong when relays' clocks differed

**Found by.** A tester of the operator's tools. The first case came with [the fix for wrong clocks](bug-a-wrong-clock-loses-rulings.md).

| Showed | Cause | Fix | Test |
|---|---|---|---|
| The farthest of three regions was an hour off. Endings through right relays ended nothing, or barred the next meeting. | The last eight relays heard voted on the date, and that region's receipts come last. | Every relay has one vote, and relays compare clocks in turn. | `TestARegionWithWrongClocksDatesNoEnding` |
| A relay that was 50 s ahead barred the next meeting. | It went by its own clock. | An ending goes by the median. | The same |
| One of two relays was an hour off, and acknowledged an ending that ended nothing. | With two dates, each trusted its own. | It is refused, and takes the earlier date. | `TestAnEndingIsNotAcknowledgedWhileOpinionOnTheDateIsSplit` |
| Somebody on a relay that was 4 s ahead stayed connected. | That relay compared its own clock with the ending's, and took the token for the next meeting's. | It notes tokens by the median. | `TestAnEndingVoidsATokenThatARelayWithAFastClockWasShown` |
| Rulings of such a relay lived on in the next meeting. | They were dated after the ending. | A second ruling sets aside all that the ending's relay knew. | `TestAnEndingSetsAsideTheRulingsOfAClockThatIsAhead`, `TestAnEndingSetsAsideARulingThatIsDatedAfterIt` |

The median alone would have brought a new fault: messages that wait out a stop make the others seem behind. So an ending is issued again if its receipts show that it was dated too early.
`TestAnEndingIsNotDatedByMessagesThatWaitedOutAStop` shows that.

The same fault came back [behind a lagging trunk](bug-a-lag-misdates-an-ending.md).

**Not taken.** Dating the ending itself after the newest ruling would bar the next meeting's tokens for as long as that clock is ahead.

**Cost.** A relay exchanges a small datagram with every other after its start or a step of its clock, and then with at most one a second. Under skew an ending takes up to two more rounds. A pair with one wrong clock acknowledges no ending.
There is a new kind of message and a new topic. Earlier releases ignore the first, and keep and pass on the second without obeying it.

**Open, during an upgrade.** While most relays run the last release, a guest of a relay whose clock is 4 s ahead still outlasts a host's ending, as among those relays alone. They answer no question about the date,
so the fast relay cannot tell its own error from [a lag](bug-a-lag-misdates-an-ending.md). A tester of that fix found this. `TestAnEndingVoidsATokenThatAFastRelayWasShownAmongRelaysOfTheLastRelease` shows it.

**Left to try.** Those relays do date the page that answers a pull, which bounds their clocks as an answer would. This was read through, and not built.
Only the next such page would show that a clock has been set back, and some relays are seldom pulled from, so their votes could stay wrong. The test's stand-ins would also have to answer pulls.
