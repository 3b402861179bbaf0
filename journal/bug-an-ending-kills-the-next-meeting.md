# A short pause of one relay made an ending void the next meeting's tokens

**Found by.** A tester of the operator's tools. It came with [the fix for tokens that are dated ahead](bug-ending-misses-a-token-dated-ahead.md).

**Showed.** A relay woke 2.7 s after an ending, and read a token of the next meeting before it heard of the ending. It voided that token everywhere, and so closed the new meeting.

**Cause.** To allow for an ending from a clock that is behind, a relay that heard of one within 5 s took every token so far for an earlier one.

**Fix.** A token came before an ending only if it was shown before the ending's date. Both go by the same median of the relays' clocks, which [no lag moves](bug-a-lag-misdates-an-ending.md).

**Tests.** `TestAnEndingThatIsHeardSoonAfterATokenOfTheNextMeetingDoesNotVoidIt` and `TestAnEndingIsNotDatedByAClockThatIsBehind`.
The second replaces a row of `TestOnlyATokenThatCameBeforeAnEndingIsVoidedBeyondIt`, which had asked for this very bug: a token that was shown 3 s after the ending's date had to be voided.

**Cost.** If half of the clocks are some seconds ahead, an ending voids the tokens of those seconds too, wherever it is made.
