# A second reading of the tests that changed after fc06ac9b

It read the changes to existing tests, and two late fixes. It ran few of them, and planted no faults.

## One fix had a sibling

A relay that is unfit keeps its copy while it is a gap's only witness. That held only after the recording's stop.
With the stop moved to the end and the loss made longer, the same plan left the recording incomplete in 17 runs of 40. It now holds while live too, and none of 100 runs fails (`the-only-witness-is-unfit-while-live.json`).
A drain does not wait for such a copy. If its relay never gets well, the webhook hears of the incomplete recording only after 10 minutes.

The refusal of a scene without its people showed no harm: every valid scene can be named whole, and its notes lapse and end with it.
A client's `standing` can still lack a name for a moment. It has no version to write against, and is sent again when the name comes.

## Weaker, and not restored

| Test | What it no longer proves |
|---|---|
| `TestAProbationLastsWhileLossesComeWithLateReports`, `TestLossesWithLateReportsBringAProbationBack` | They were deleted with their detector. Ported to today's estimator, both fail: under jitter, losses that come with late reports neither keep nor renew a probation. So a behaviour went, and [lines beside a download lose](one-sign-of-a-download.md). |
| The console's two tests of the demo's faults | A fault is repeated for up to 3 minutes, so a console that shows only some of them passes. A busy machine misses one too, so one try would race. |
| `TestTheCrowdFitsAPhone`, and five like checks of layout | They wait for the page to fit. A wrong style still fails, but an overflow that passes by itself does not. |
| `TestAHostWithTooFewServersHoldsASpeakerAndLiftsThat` | It now waits until the relay has seen its voters go. Before that, a mute that has reached the leader can be decided after its hold was lifted, which this test no longer meets. |
| `TestSoak`, in CI | Its limits are unchanged, but its relays now have the priority of other real ones. At the lower one a tenth of its visits failed in one run of two, and relays reported `crowded`. So it no longer shows that relays serve while others outrank them for CPU. |

## As strict, or rightly replaced

| Test | Why |
|---|---|
| The other changes to browser tests, and their rig | Each check that something must not have happened is still made once. A script is run again only for its own reach into nothing, never for an error in the product. |
| Clipped turns | One seed with none became at most one of twelve. That notices more once 2% of runs clip. |
| A contended loop, and a relay that waits for a core | The rule changed on purpose, and both of its sides are tested. |
| The export beyond a cut, translations, the air, the kiosk, `follower_test.go`, `leap_test.go`, voters that do not recover | Stricter, or only added to. |
| `rulings-in-six-parts.yaml`, `rulings-held-up.yaml` | They exist to fail a mutant, which is still demanded. |
| `tune()` | It hides a starved encoder from the library, in tests that tell layers by their width. |
| `findFilled` | It excuses missing pictures only where the recording names a lack, and never missing sound. |
| The recorder | Its clients go to a neighbour of the lost relay, and no limit moved. With `-untimed`, which only CI uses, most breaches are remarks. So CI does not replace a timed run. |

## Not read

New tests, the lab's changes for panels and many hosts, the recorder's new checks, and the rest of its clients.
