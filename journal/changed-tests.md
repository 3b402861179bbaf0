# Tests that were changed along with fixes

A reviewer who wrote none of the changes read every test, scenario and fixture that was changed, moved or deleted since cb3363e.
[Those that were loosened before that](loosened-tests.md) have their own page, whose verdicts stand but for the flooded trunk's.

## Weakened, and tightened again

| Test | What had become possible | Now |
|---|---|---|
| The estimator's tests of lowering | They left out any time that the estimator itself called a survey. | Only a trunk's first 1.5 s can be left out. |
| `TestRandomLossLowersNobody` | It leaves out the notices of a new trunk's survey, so a layer lowered then could stay low. | It also bounds the asked-layer share. |
| `TestOverheadAndDelayOfAUsualView` | It took off the product's own constant for a survey, whether one was sent or not. | It takes off a fixed 512 kB, and bounds the rest from both sides. |
| The simulator's open bugs | A listed run could break any promise, and any failure was its symptom. | A row names the promise. A seed must keep the others, and a file may give no wrong answer. |

The first three still excuse a new link's survey, which their old forms do not. That is the cost of sending [only base layers until a link's room is known](../docs/congestion.md).
The survey also lowered the asked-layer share of `link-random-loss.yaml`, at a twentieth of its audience, from about 0.994 to 0.989 over five seeds.

## Changed with the product, on purpose

| Test | Verdict |
|---|---|
| A gateway's death is mended with no keyframe, and the two bounds on a refill | The refill broke `one_copy` and is gone. The sending side's case is unchanged, and the world now counts every second crossing. |
| An overloaded relay takes few last resorts; displaced clients pass it over | Refusing them caused the collapse on a crowded machine. The new tests hold the opposite as exactly. |
| Links end when a number changes its owner | Such a reload is now refused, and no link may end. |
| `download-beside-a-viewer.yaml` | Its six viewers are unchanged. They now get no higher layer at all, so two more make the check count. |
| `TestDrawnLines` beside a download | Its least use of the line fell from 0.5 to 0.45, which is the cost of sending only base layers there. Its bounds on shed and overflowing base layers are ten and three times as tight. |
| A missing secret's message; a resume with another subject's token; the demo's host name | The product now withholds the name, or refuses the old input. Each test checks what it did. |
| `.ci/fuzz` counts inputs, not seconds | It is no part of CI, and has no limit to loosen. Quick targets get fewer inputs. |

## As strict, or stricter

- The simulator's plain, lag and stall seeds in CI are those that 32 cores ran. Four more modes are swept, and even seeds are packed. CI's limit for the package is 30 minutes, not 20, for that.
- In the checks' own tests, a trunk of 230 kbps now counts as a path, where it took 700. Silence in a partition needs a notice.
- The governor's cases at 23% and 35%, its long pause, the stage's share under a throttle, and no copies after a crash are back in their old form.
- Browser tests that only wait run in parallel. The lip sync test's viewer no longer draws, and its bounds are unchanged.
- The simulator now writes all that waits for a socket at once. That makes deep quotas easier, and is what the real server does.
- The rest add cases, or follow a renamed field or a new argument.

## Changed late, and checked by another reviewer

| Test | Verdict |
|---|---|
| `TestOtherLinesDoNotKeepARelayFromStopping` | As strict. Its clean-up reads the pipe and no longer closes it, since a failed write is now tried again for good. It fails if a stop waits for every line. |
| `TestAReporterThatMostRelaysDoNotAnswerReportsNothing` | As strict. Without a book its reporter would now wait in both cases, and the first would pass for the wrong reason. It fails without the check of a majority. |
| `TestAVoiceWaitsOnlyBrieflyForALostPacket` | Stricter. It still compares the whole source, and now fails if a microphone has no date. Its waits are unchanged. |
| `TestARequestThatTheNetworkDelaysUndoesNoLaterRuling`, an open bug | It became two tests that must pass. Their client answers no ping, or answers late, as one that has hung up. |
| `TestSessionsThroughReloadsInCuts` | It adds a restart, so its seeds draw other histories. Its old form passes too. |
| `TestAKeeperThatHasNotCaughtUpSavesRulings` | It no longer asks that the keeper does not know the meeting. That loses nothing: a relay that has not caught up refuses every join, and the test still checks that it has not. |
| `TestARelayThatWasNotCutOffTakesNoDelayedClaimToTheFloor` | Stricter. It was an open bug, and must now pass. |
| `a-voice-and-a-picture-on-300-kbps.yaml`, an open bug | Another scenario shows what remains. The new test beside it allows 10 of 50 seeds to fail, so it guards the gain and not the promise. |

## Changed last, and checked by a tester of those fixes

| Test | Verdict |
|---|---|
| `TestAPinIsNotConfirmedWhileNoOtherRelayAnswers` | Rightly replaced. It asked for [a false `ack`](bug-cut-off-relay-confirms-a-pin.md). It now forbids that, and checks that the pin holds on the host's relay. |
| `TestASessionThatIsAwayThroughARemovalAndARestartResumes` | An open bug again, in its earlier form, since [its fix was undone](bug-a-move-waits-for-good.md). The known issues list it. |
| `TestARemovalAndARollbackServeNoOlderView` | Stricter. It was an open bug, and must now pass with the same steps. |
| `TestASessionThatIsAwayThroughARemovalAndALostDiskIsAnswered`, an open bug | Deleted with that fix. The test with a plain restart shows the same refusal, but none now tries it with an empty disk. |
| The row `harsh/129`, an open bug | Rightly dropped, since the seed passes. [Its fault](bug-stops-cost-a-link-its-media.md) is not mended, and now has no test. |
| "sources outlast a change of relay", in `web/test/logic.test.js` | Rightly replaced. It asked for a wait after `full`, which the protocol does not allow. It still checks that sources outlast the move, and then go. |
| The scripted relay in `web/test/world.js` | As strict. It now applies a request that it answers with `no_quorum`, which no older test uses. |
| The tests that moved to `web/pagetest` | As strict. A comparison that ignores case and the new package's name shows no changed check, wait or limit. CI runs both packages. |

## Changed after fc06ac9b, and read by somebody else

| Test or judge | Verdict |
|---|---|
| `TestAStillScreenComesOnAirWithoutItsPast` | Stricter, but for one rightly replaced check. A sender that makes no keyframe now gives no picture, since its only one would bring the past. The test wants a notice then, and reads the recording too. |
| The oracle's erasures | Stricter: they now cover what a scene took off air. |
| `explainsUnheard` | Rightly replaced. A recording that plays a later sound had not ended, so a sound that it lacks before that is evidence. Another rule judges what is played after an end. |
| A replay is the recording less its cuts | Too loose, and tightened. It ignored windows with only pictures, and any that the first relay lacked. It now counts each in which any relay has more than a blank. In three failed seeds, relays differed by an empty window. In 13017861 they differed by a soundless one, in a stretch that the recording names as lacking, so only sound counts there. |
| `TestALeaderThatIsBelowTheFloorFetchesBeforeItDecides` | As strict. Only who wins the election is now forced. |
| `TestTheChecksNoticeVotersThatDoNotRecover` | Weakened, and tightened. It added up two kinds of run, so either could have lost its teeth. Each must now fail: 3 and 10 of 10 do. |
| The two tests of a far mute and a far stop | As strict. They only read the start's date elsewhere. |
| The audience's settings, and the interpreter's page | As strict: one exact list has one more entry, and the other test is new. |
| `TestABrowserThatCannotPlayIsToldWhatItLacks` | Rightly replaced, since `AbortSignal.any` is no longer needed. The organiser's download still called it, and no longer does. |
| `TestAShowGoesOutWholeByAllThreeWays` | It forgives missing pictures and most of the lip sync if the program says that it cannot keep up, and nothing checked that. A test on virtual time now ties the warning and each missing picture to a stalled encoder. |

## On two cores

In two runs of `go test ./...` on two cores of a busy machine, no `guard` test failed. The browser package took 499 and 580 of its 600 s.
Running six more of its tests in parallel saved about 13 s, since they are short of CPU and do not wait, so that was undone.
The pages' tests then moved to `web/pagetest`, with only names changed.
One browser test failed in one run of ten, by [a real bug](bug-older-screen-on-stage.md).

`TestASenderFarOverItsRateIsCutDownAndTold` failed once under load. It held all bytes since the cluster's start, the larger trunk survey among them, against the time of the flood alone.
It now counts from the flood's start, and its margin is smaller by what came before that at cb3363e. A tester who had not written the change found it as strict on the flood. It no longer bounds the bytes before that, which are now 1.2 to 2.6 MB.
