# The tests that were rewritten when decisions came to need most voters

These tests expected a request to be taken that is now refused. Each now tries both sides, and accepts only a refusal that has no effect, or a hold. None was deleted.
This is the list for somebody else to check. Those of posts, recordings and `recover` are with their own designs.

| Test | It expected | It expects |
|---|---|---|
| **`e2e/event`** | | |
| `NoAnswerAtAHealLacksWhatTheOtherSideAcknowledged` | The lesser side decides, and the greater reads that at the heal. | The greater decides, the lesser is refused the opposite, and none of the lesser's answers at the heal lacks it. |
| `AReadNamesEvenOneUnreachedRelay`, now `AReadMissesNothingThoughOneRelayIsAwayAndAnotherHasLostItsDisk` | A warning | The true value, after the loss that it warned of. The relay that is away gives 503. |
| `AnEndingThatIsRepeatedElsewhereDoesNotSplitItsMeeting` | 503 or 202 beyond the partition | 503 or 504 as it begins, then 503. The export is as before. |
| `ASecondEndingOfAMeetingDoesNotEndTheNext` | The second ending is taken, and voids unused tokens. | It is refused, with 412 on the greater side, and voids none. The lists are compared exactly again. |
| `AnEndingThatNamesNoMeetingEndsTheNextToo` | From the lesser side | From the greater. The lesser's has no effect after a heal. |
| `TheNextMeetingsOwnEndingIsNoRepeatOfOneBeyondACut` | The former host's ending is taken. | It is refused. |
| `RulingsBeyondACutBelongToTheirHostsMeeting` | All are taken, and the ended meeting's are set aside. | All are refused or held, and none stands. The next meeting's removal is made on both sides, and only the greater's stands. |
| `ADelayedRequestWithOnlyASequenceUndoesNoStrangersRulingBeyondACut`, `OnlyOneSideOfACutConfirmsAVersion` | 202 or `applied` on the lesser side | A hold for a removal, and a plain refusal for the rest. The outcomes are as before. |
| `ASetUpIsSavedWhole` | 503 as the partition begins | 503 or 504, and after 504 either list, whole and the same everywhere. A later one gets 503, and never stands. |
| `ADeletedSetUpLeavesEveryDisk` | The same | The same. The greater side writes too, and every log is searched. |
| `ADelayedRequestUndoesNoRulingOfTheLesserSide`, marked, now `ADelayedRequestUndoesNoConfirmedRuling` | The lesser side's removal beats a later readmission. | That removal is only a hold, and loses. A confirmed one outlasts the lesser side's request. |
| `AConfirmedVersionOutlastsARulingOfTheLesserSide`, marked | | The same outcome. The lesser side gets a hold. |
| `ARemovalHoldsBeyondACut`, marked, now `ARemovedPersonWatchesOnBeyondAPartitionUntilItHeals` | The impossible | The fault model: the reply names her relay, and she is out after the heal. |
| **`admin`** | | |
| `APinsReplySaysWhoLacksItAndWhetherItIsSaved` | `applied` | No effect: the version has not moved. |
| `AnEndingThatADrainCutsShortIsAnswered` | 503 with `applied` | 504, and the meeting has ended after a restart. |
| `ADelayedRulingUndoesNoLaterOneThroughAProxyThatDoesNotShow`, marked, now `ThroughAProxyThatDoesNotShowOnlyAVersionStopsADelayedRuling` | The impossible | The fault model: 412 with a version, and the order of arrival without. |
| **`signal/server`** | | |
| `AnEndingVoidsATokenThatNoRelayWasShown`, and the marked `TheEndingOfAHostThatDoesNotWaitVoidsAnUnseenToken` | A token from the second after the `ack` is good. | One from after its `wait_ms` is. An earlier one is told that a newer is needed. |
| **`cmd/trunkline`** | | |
| `AnEventIsRunThoughMostRelaysAreDead`, now `AnEventIsRunOnlyOnceMostVotersAreBack` | In force, and unsaved | Refused, with no effect once they are back, and then done. |
| `ATokenClaimsItsMeetingsGenerationOnlyIfEveryRelayAnswers`, now `…OnlyIfMostVotersAnswer`; `ATokenStatesTheHighestGenerationOfBothSidesOfACut` | No exact claim with one relay away | The true generation with one of three away, and none with two. |
| **`web/pagetest`** | | |
| `AHostIsGivenOneAnswer`, `AnEndingThatIsNotSavedIsNotCalledComplete` | In force with two of three relays paused | The page says that nothing was done. It works once most are back. |

Two had no test: `ALesserSideThatRestartsTogetherStillDecidesNothing` and `OfTwoChangesOnOneVersionTheRefusedIsNeverInForce`.

## Outside the fault model

These were marked, and asked for what no relay can know. Each now checks what [the manual](../docs/promises.md#the-fault-model) says, and its bug's page names it:
`ALogThatIsRolledBackWithNoMarkOpensAsItWas`, `AWhollyLostSlideOfASenderThatRepeatsPacketsPassesForARest`, `TheFilesRelaysBeginAgainOnNewMachinesUntilAMemberReturns`,
`AMeetingWhoseOnlyDiskIsLostBeyondACutHoldsUpNoOther`, `AnIssuersLastKeyStaysGoodWhileItIsDown`, `ASessionThatIsAwayEndsWithMostOfItsDisks`,
`BothLinesOfAnAuthorsTwoDevicesComeAcrossAnUnseenPartition`, `ALeaveThatIsHeldUpAddsAtMost7SecondsToAVisitWithNoPicture`, `AStartThatNoDiskHasSavedComesAgainAfterACrashOfAll` and `ARecoverDuringAPartitionRepeatsAnEndOnlyUnderItsOwnID`.

## The recorder

| Stricter | Laxer |
|---|---|
| A 503 with no `applied` may never take effect. Before, any 503 might. | A repeat of a change that is done may be confirmed after others have replaced it, with its first version. |
| The API's reads and changes are not excused on an unreached relay, and no version goes back. | A hold need not be decided if another change opposes it or its relay dies, and gets 10 s after the fault, not 5. |
| A region that is cut off confirms no decision, read, post or vote. Nothing is refused 10 s after a fault. | A join may meet a removal that was slow, and so was held, whatever became of it. |
| A stop that is not acknowledged must be a hold, in force at once on the relays in reach. A refused ending lets everybody in. | A call waits 6 s for its reply, not 3. The scenario `erasure` expects 503 for posts beyond the partition, and 202 for the erasure. |

Runs that begin on the earlier release keep the earlier excuses for unreached relays.
