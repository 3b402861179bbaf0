# Beyond a cut, two meetings of one name can share their lists

**Fixed** by [the gate](the-gate.md). Any relay that is out of touch hides its lists from later tokens, and takes no post. This was what [the fix for misplaced posts](bug-posts-go-to-an-ended-meeting.md) had left, for tokens that name no generation.

| Shows | Cause | Test |
|---|---|---|
| If half of the relays or more miss the ending, the next meeting's people read the ended one's lists there, until the heal. | Their token looks like a latecomer's, who is owed those lists. | `TestATokenWithNoGenerationOpensNoEarlierListBeyondACut` |
| If its author's relay stops before the heal, an anonymous question stays in the ended meeting's export. | Only that relay knew when its author entered. On a disk the date would name them. | `TestAnAnonymousQuestionFindsItsMeetingThoughItsRelayHasGone` |

**Fixed on the smaller side.** A relay that reaches under half of the cluster gives no items from before the cut to somebody whose token was issued after it began. A true latecomer gets those at the heal. At first all history was hidden, which would have cost every meeting its lists for as long as most relays were off. `TestTheSmallerSideHidesItsListsFromWhoMayBeOfTheNextMeeting` shows it.
A tester then got those items when a host changed their state, and at the heal, before the relay had the ending. They now stay out of the news too, and hidden until the other relays have named the generation (`TestTheSmallerSideNeverShowsAnEndedMeetingsItemsToTheNext`). A list with no `complete` also kept deleted lines on screen, so it now names them. Just after a heal or a pause, `history` was answered as empty, and now waits.
A relay that restarted dated the cut by its own start. It now takes the date for unknown, and hides those items from every token that is later than the first (`TestARelayThatRestartsOnTheSmallerSideStillHidesItsLists`).

**Not built.** Hiding the history from every latecomer while two relays are out of reach: two dead relays would then empty the lists of most of an audience. Moving anonymous questions by their own dates: the ended meeting's would leak into the next.
