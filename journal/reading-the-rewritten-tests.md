# An independent reading of the rewritten tests

Somebody who wrote none of them read the changes since 873e9fe6 to tests, judges, the simulator and the recorder. The send path's moved tests were compared only by name. The lists are in [the gate](the-gate.md), [decisions](tests-of-decisions.md) and [recordings](recordings-under-the-log.md).

## Weaker, and made strict again

| What | Why | Now |
|---|---|---|
| The judge of `messages_survive` | The lab's text orders questions, chat lines and votes, and captions must go on while a post waits. So a caption may pass. But the judge let it do so with no fault at all, and no test covered that. | It passes only a post that awaited its ack during a fault, or queued behind one (`OnlyACaptionPassesAndOnlyAPostThatAFaultHoldsUp`). |
| `NoAnswerAtAHealLacksWhatTheOtherSideAcknowledged` | Its sides were swapped, but the lesser still acknowledges captions. | `NoExportAtAHealLacksACaptionFromBeyondThePartition` |
| `ARepeatedEndingBeginsNoMeetingInWhicheverOrderTheNewsComes` | It was deleted with `MissedAfter`. But `compareEndings` still serves an upgrade, and no request can reach it through the log. | It is back, for the part that is left. |

## The names that are gone

| Fate | Tests |
|---|---|
| Renamed, and listed on those pages | All but the following |
| Renamed, and not listed | `TheChosenRunsCostNoMoreThanAnyOthers` and `SharedFramesLeaveAsTheSameBytes` are in `fanout`. `AWriteThatYieldsIsNotUndoneByItsSuccessor` is `AConditionalWrite…`. `AHeldUpWriteExcusesNoReturnOfItsCallersLaterOne` is a case of `history`'s `TestCheck`. `TheWebhookHearsOfARecordingThatOnlyTheBucketHas` is the case "tells of an orphan". |
| Rewritten for a refusal, or to the fault model | `ARulingOutlastsTheLossOfTheRegionThatAloneHadIt` is `NoRulingIsConfirmedThatOnlyTheLesserRegionHas`. `TheLastMemberWaitsForAClusterThatWentOnWithoutItAndIsDown` is `TheLastMemberAndAClusterThat…MergeTheirRulings`. |
| Replaced with the behaviour | `AStudioIsHeardBesideALoudToneOfItsSubject`: one feed of a subject is now on air. `AClusterListsNothingThatAnothersEarlierReleaseStored`, which was marked: the other cluster plays and deletes nothing, but does list the id as `unreached`. |
| Their code is gone | `WritesThatYieldLoseToAnEarlierOneOnTheirFirstVersion`; and for releases before 0e3df26c, `ThereIsNoBackstageBesideAnOlderRelay`, `ACopyWithNoAccountIsBelievedOnlyIfItHasMore` and the three of `recording/service/older_test.go` |

## Laxer, and accepted

- The recorder's excuses for holds and repeats follow from the three changed promises. The simulator's judge of rulings is stricter: it is now linearizability.
- The simulator no longer plants "a ruling goes above the version that its host saw", since the leader's table has every version. Two planted faults of the merge became two of the leader's checks.
- The recorded meeting plays H.264 in Firefox only where the system has it. That test was off by default before.

## Trying the gate

Sixty seeds on six whole relays had partitions that moved every 0.1 to 4 s, and pauses of up to three relays, while twelve people chatted and voted and a host closed six polls. No line was lost, doubled or out of order, and no vote was taken that was sent after a closing's ack. Two faults of the clients were found, and are fixed:

- In three seeds a vote was refused as too late, and counted. A relay had taken it and was lost, and the next had the closing but not the vote. No relay in reach can know that, so the refusal now says that it may count.
- Only the first of a person's waiting posts outlasted a limit on their rate. Those behind it had never been refused, so the heal's rush failed them. Now whatever has waited a second for any reason goes on waiting.
