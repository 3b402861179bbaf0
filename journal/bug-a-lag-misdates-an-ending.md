# A lagging trunk misdated endings, though all clocks were right

**Found by.** A tester of [the fix for skewed clocks](bug-endings-under-skewed-clocks.md), which brought it. No release has it.

| Showed | Cause |
|---|---|
| Behind a lag of 3 s, a host's ending was acknowledged, and a guest stayed connected for good. | A message's date was taken as of its arrival, so the lag made most clocks seem behind, and they outvoted the right one. |
| A relay that heard of an ending late, in a lag or in a cut after one, closed the next meeting everywhere. | It noted tokens by that same late median, and so took the next meeting's for earlier ones. |
| The same with no lag, and one of two regions 4 s behind. | Endings went by the higher of the two medians, and tokens were noted by the lower. |

**Fix.** A message shows only the least that its sender's clock can be, and the answer to a question also the most. A relay keeps the tightest such bounds.
Each vote is the date between them that is nearest to the relay's own, so right clocks agree exactly under any lag.
A relay asks at once when a message seems over a second late. Endings and tokens go by one date, and the rule that spared a relay's own clock within a second is gone.

**Tests.** `TestLagAndCutsMoveNoRelaysDateForEndings`, `TestARelayThatStartsInALagKeepsItsRightDate`, `TestAnEndingThatASlowClockHearsLateLeavesTheNextMeetingAlone`.
`TestClocksThatAreSetBackAreSoonBelieved` and `TestRelaysThatNeverAnswerOutvoteOnlyAClockThatIsFarAhead` guard the fix itself.
In `TestAnEndingVoidsATokenThatARelayWithAFastClockWasShown` the other relays' dates are now answers, since a bare date that is 4 s old is the same as a lag.

**Not taken.** Counting only quick exchanges leaves a relay that starts in a lag with no votes. Keeping only the highest date misleads that relay too.

**Cost.** In a lag, up to one more small exchange a second with each relay that is heard through it.
Earlier releases answer no question, so they outvote a fast clock only if it is over a minute ahead, as they do among themselves.
A relay that starts in a lag with a wrong clock learns the right date only to within that lag.

**Also mended.** The date of a raised hand was read from these votes with no lock. `TestDatesAreReadWhileClocksAreHeard` shows that under the race detector.
