# An independent reading of the rewritten tests

Somebody who wrote none of them read the changes since 873e9fe6 to tests, judges, the simulator and the recorder. Another read [the later changes](#the-later-changes). The lists are in [the gate](the-gate.md), [decisions](tests-of-decisions.md) and [recordings](recordings-under-the-log.md).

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

## The later changes

| What | Verdict |
|---|---|
| The searches that begin at seeds 921 and 65 | As strict. One tries its file's seed and then the same thousand. The other still tries 150, which miss a bug of one in thirty once in 160 times. |
| The mutants of the send path | They plant the same faults in the moved lines, and must still be caught. Read, and not run. |
| The unit tests that moved to `fanout` and `allocate` | The same assertions. The late keyframe is a case of `TheOrderOfFrames`. `RememberedFailures…` now compares with a search that remembers nothing. |
| `StoppingAsTheRelayDies…` | Stricter: all three sources must come, and go. |
| `AStayEndsWhenItsClientWasLastHeard` | As exact. The reason changed on purpose, and a new test keeps `reconnecting` for a relay that was cut off. |
| The judge, in b5070dda | Stricter. A post that is never acknowledged is still excused by any fault of its run. |
| The oracle, in 56bbc56f | The 5 s for holds to end is right. But a caption could reach another meeting's viewer with no fault at all. **Mended:** that needs an earlier fault, or an ending within a second. |
| The oracle, in fd55f454 | A repeated post with a token is judged more strictly. **Laxer:** a set-up by the host of an ended meeting is allowed at any later time, and not only while news travels. |
| The oracle, in d521feb6 | Accepted, since a rolled-back only copy is more than one of two. **Laxer than its reason:** any other fault between the snapshot and the rollback excuses its sounds, whether or not it parted the recorders. |
| The recorder, in 7760e063 | Right: an audience's 404 proved no deletion. |
| The tests that 856bb8ad deleted | They ran code that is gone. `TheFirstFormatOfTheOutboxOpens`, `EventsGoOnFromAnOutboxOfTheFirstFormat` and `ThePinsLogOfTheLastReleaseMovesIntoTheLedger` hold the stored data. |
| `ALineThatShrinksSharplyPlaysItsStage` | No worse: 3 of 2,000 fresh draws fail, both now and at 873e9fe6. It is [listed](bug-a-thin-line-settles-late.md). |
| The soak test, in a38dc7f2 | A byte for each session is the documented bit, and any record that is kept is larger. **Laxer:** it leaves out every `schedstat` descriptor, so a leak of those would pass. A limit of one for each thread would find it. |

## A third reading

| What | Verdict |
|---|---|
| A set-up by the host of an ended meeting | The manual refuses every such request, so the excuse hid a bug. It is gone, and the leader refuses a set-up too. |
| A rolled-back sound | The disks are now searched just before the rollback. Only a sound that is on that one alone, and not in its snapshot, is excused. |
| A caption from the second before a token, in 40464378 | Kept, but from the token's own date, and not for a whole second. |
| A caption that strays, in 88533ec4 | **Was laxer than its reason:** any earlier fault excused it, and so did a lossy trunk. The fault must now last until the caption is shown. |
| A repeated caption that comes twice, in fd55f454 | **Was laxer:** the API's caption could be in any earlier meeting with no fault, and both could be in one meeting. Neither can now. A repeated post is shown to another meeting only across an ending. |
| The soak test, in fc90a3f5 | Stricter than a38dc7f2. It excuses no more `schedstat` descriptors than there are threads. |
| `lab/apart`'s limit of 30 minutes, from 10 | It ends a hang, which still fails, and no check depends on it. |
