# The gate

**Problem.** Seven listed faults had one cause: a relay that might have missed a closing, a rule or an ending went on taking posts and votes. Each fix had narrowed that. A census told relays that had never run from those that were cut off. Each poll was judged by whether it could be known beyond the partition. Posts were carried to the next meeting by the dates of their authors' tokens. Each of those brought faults of its own.

**Decision.** A relay is **in touch** while it has a path to most voters, or only one member is away. Out of touch it takes no post, vote, state or rule, and clients keep what they wanted to send. The census and the carrying went, which were 440 lines.

| Question | Chosen | Not chosen |
|---|---|---|
| Who counts? | Voters, whose list is on disk. Until the log of members is founded, those with which it will be. | Most relays. That needs to know which have ever run, and leaves two halves in doubt. |
| Is a path enough? | To close the gate, yes. To open it after a start, a pause or a partition, most voters must answer a round, and the board must have all that they list. | A path alone. A relay that wakes has stale paths for 0.4 s. A leader's lease: an election takes seconds, and would stop the chat of a whole cluster. |
| When is a closing or a rule acknowledged? | When every relay has it, or has been silent for 2 s. A relay that never answers counts from the round's start. | Counting from when it was seen to go, which can end after the request's 2.35 s. |
| Does a refused request wait at the relay? | No. It is refused at once with `later`, and the client repeats it each second. | Holding it. Named posts go one at a time, so a host's chat line would hold up her captions. |
| Whose is a caption beyond a partition? | The meeting's that runs there, as the speech is. | By its author's token, which is carrying again. The API's captions have no token. |
| What is hidden from a later token? | All from before that token. | All from before the partition, as before. Captions now go on after it. |
| What happens to a text that a rule refuses? | It goes back only into an empty box that is as anonymous. Otherwise it is listed apart. | Joining it to what is in the box. That sent an anonymous question under its asker's name. |

**Wrong guesses.**

- The round after a partition had always waited 0.7 s, for what a dead relay wrote. With every post behind it that showed, and it was needless: the answers list those records too.
- A room first caught up only when somebody posted. So the first post after each start paid a round trip, and a partition within the first minute refused it at once. A room with members now catches up by itself.
- A relay that woke in a partition took itself to be in touch for a moment, and then dated the partition from that moment. Tokens from during its pause saw the old lists. The date now moves only for a room that has caught up.
- Somebody who joined an empty list beyond a partition counted as having all, and so got every later item. At the heal the ended meeting's posts came before the ending (seed 13027707). News is now judged for every member while a room doubts. The kept plan `a-heal-brings-a-post-before-its-ending` shows it with a chat line, in most runs without that.
- An erasure seemed safe on either side, since it only takes away. The seeded test showed a relay confirm one without the next meeting, whose posts are dated ahead with its ending. It is now refused out of touch, and first fetches every generation.
- Reach was taken to be transitive. A voter in a region with `transit: false` counted for both ends of a dead trunk, and a closed poll took a vote. The adverts show who runs beyond such a region, so the side whose name comes later now cedes its votes, gives up the lead of decisions, and replaces no voter. If the first side is then lost, that region offers its copies, or the other could not catch up. Keeping voters out of such regions was not chosen: a mesh may have no others, and three regions would no longer outlast one. [The seeded test](one-seeded-test.md#uneven-partitions) tries that with several such regions, and pairs of relays that lose only each other.

**What it costs.** An audience beyond a partition has no chat, questions or votes until the heal. A cluster whose file lists relays that have never started takes posts only once most of its first voters run.

## Tests that expected a request which is now refused

None was deleted. `expectPutOff` wants the refusal, and that the relay has written nothing. `partUnseen` begins a partition that is seen only after 1.5 s, which is the one way left for both sides to take a write.

| Package | Tests | Change |
|---|---|---|
| `activity` | `APersonHasOneVoteOverTabsRelaysAndCuts`, `ARequestThatWasHeldUpUndoesNoLaterOne`, `AnErasureReachesEveryDiskAndKeepsTheRules`, `ChangesOfTwoRulesOnBothSidesOfACutBothStand`, `RulesFromBeyondACutKeepNoErasedTextOnDisks`, `AnErasureDoesNotHaveAnUnsavedChangeAcknowledged`, `ARefusalNamesThePostThatAnotherRelayHasTaken`, `AnAuthorsLinesKeepTheirOrderThroughALongCut`, `OnlyTheSideInTouchAcknowledgesAClosing` (was `OnlyTheLargerSide…`) | The far write comes before the partition is seen. A later one is refused. |
| | `ALineWaitsForItsAuthorsLastOne`, `AnAnonymousQuestionJustAfterAnErasureIsKept`, `ALineThatOvertakesALostOneWaitsForTheAcknowledgedOneBefore`, `AnOvertakenLineThatComesAfterAllIsHistory`, `AnErasureHoldsForAGenerationThatWasBeyondACut`, `AnAuthorsTwoDevicesKeepTheirOrderAcrossACut` | The far write comes before the partition is seen. |
| | `AnExportHasWhatAnyRelayInReachHasAcknowledged`, `AnExportHasWhatOnlyRelaysThatHaveJustRestartedHold`, `TheSmallerSideHidesItsListsFromWhoMayBeOfTheNextMeeting`, `ARelayThatIsCutOffFromAClosingStillTakesCaptions` (was `…Chat`) | The chat line is refused, and a caption takes its place. |
| | `AClosedPollTakesNoVoteBeyondACut`, `NewRulesHoldBeyondACut`, `APollThatIsRepeatedAcrossACutTakesNoVoteAfterItsClosing`, `AListThatIsNotCompleteNamesWhatIsDeleted`, `TheHalfWithMostVotersGoesOnVoting` (was `HalfOfTheRelays…`), `APollTakesNoVoteBeyondAPartitionThatMoves` and `APollGoesOnAfterARestartOnlyOnTheSideInTouch` (were `APollOfTheSmallerSide…`) | Refused on one side, and taken on the other. |
| | `NoListIsCompleteWhileAllWhoHoldItAreDown` | The survivors have most voters. |
| | `OnlyTheSideWithMostVotersTakesPostsAfterARestartOfAll` (was `AShareCounts…`), `AReplicaThatLacksAnEndingTakesNoPostForThatMeeting` (was `…FetchesThemToCarry`), `RulesHoldFromTheFirstRequestAfterAPartition` (was `…UnderARepeatedEndingsGeneration`), `AMeetingHasOnlyTheRulesThatItsOwnHostsSet` (was `…AreCarriedToAMeeting`), `AMeetingThatEndsInAPartitionKeepsItsLastPosts` (was `…OnBothSidesOfACut…`), `NoPostWaitsForOneOfTheMeetingBefore` (was `…MayYetBeCarriedHere`) | They tested the census or carrying, and now test what takes their place. |
| | `AnItemThatWasCarriedLeavesBothGenerations`, and `board`'s `ARepeatThatIsBlankedKeepsACarriedCopyFromBeingShown` (was `…FromBeingCarried`) | The test stores the carried copy. |
| `e2e/event` | `WhatTheNextMeetingPostsBeyondACutEndsUpInItsLists`, `AnAnonymousQuestionFindsItsMeetingThoughItsRelayHasGone`, `ASecondEndingOfAMeetingDoesNotEndTheNext`, `APostBeyondACutLeavesNothingOnceItsAuthorAndRelayHaveGone` and `APostIsGivenBackIfTheCutSpansItsMeetingsEndingToo` (were `…FindsItsMeeting…`), `MeetingsThatEndInOneCutKeepTheirOwnLists` | The far post waits, and is then sent or given back. In the last two, the second ending is made on the side in touch. |
| | `APostThatIsRepeatedAcrossACutAndAnEndingShowsOnce`, `TheSmallerSideNeverShowsAnEndedMeetingsItemsToTheNext`, `ASpeakerWhoFailsOverBeyondACutStaysBackstage`, `AnErasureHoldsForAGenerationThatItsRelayHadNotHeardOf` | Refused on one side, and taken on the other or after the heal. |
| | `NoAnswerAtAHealLacksWhatTheOtherSideAcknowledged`, `ASpreadsheetWarnsIfOneRelayIsAwayAndAnotherHasLostItsDisk` | The question is refused, and a caption takes its place. |
| | `ARequestThatALostRelayMayHaveTakenIsNotCalledUndone` | It comes before the partition is seen. |
| `e2e/members` | `RelaysThatAreOnlyCutOffLoseNothing`, `ARulingOutlastsTheLossOfTheRegionThatAloneHadIt` | The chat line is refused, and a caption takes its place. |
| `admin` | `ANewClientsPostWaitsForTheLastOfItsFormer` | The sides are swapped, and a later far post is refused. |
| | `AChangeOfActivityThatAStopCutsShortSaysWhetherItWasMade` | It runs on a pair. The former six relays now test the refusal. |
| `store/session` | `RelaysThatWereRemovedBeyondACutServeNoOlderView` | The rig tells the relays that they may have been removed. |
| `web/pagetest` | `WhatIsWrittenOutlastsAReloadInAnOutage`, `ALineForTheStageIsNotMadePublicUnasked` | The page's words. |
| `lab/witness` | The judge of `messages_survive` | A caption may come before an earlier post of its author that is no caption, that a fault held up, and that was acknowledged after it or never. Without that, a captioner who also chats beyond a partition broke it in 6 runs of 6. |
