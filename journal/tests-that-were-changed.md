# Eight changes to tests, read again

Each was read by somebody who had not made it.

| Change | Was it looser? | Now |
|---|---|---|
| `nothing_left` waits a lease for a cell with no majority, and the test of a pair skipped it (e52893b7, 579611f0) | The wait is not: such a leave cannot be saved sooner, and all must be gone after it. The skip was. | The pair's test checks it again, and passes. |
| The recorder excused a second start of any source of somebody who was unmuted, and in an upgrade any lost sound of somebody with a ruling (f6443e49) | Yes | Only the muted source, and only its muted time. Each has a planted fault that passed before. |
| The recorder takes any packet of an ingested source as sent (f6443e49) | A blind spot: it does not see what `ingest` sends. Copies and loops of those packets still count. | Unchanged |
| Seed 602341 became a regression (f95f85c1) | No, but one seed shows little. | It must hold on 40 seeds. |
| The padding test may take 60 stops (9ad16b80, e57bc07c) | No. Once it has its 100 packets, the limit of 15 holds. | Unchanged |
| `failover-beside-a-download` lost its mark for `resume_3s` (8bd0c32e) | Yes: 6 of 40 seeds still break it. | Marked again |
| Mutants got a second edit or a harsher scenario (edca9521, f401335a, f88568d6) | In the simulator, yes. But a relay that reads no log fails the tests of `store/quorum`, and a commit that waits for nothing fails those of `store/stream`. We ran both. | Unchanged |
| Six excuses (6795c85d, 579611f0, e9aa0514, 7bbd4a62, 7cf68442, 491783df) | By reading, each is as narrow as its cause. `load` still wants one report for each resend, of a packet that it never saw. A host's overtaken request must still have no effect. The divided meeting's excuse is gone. | Unchanged |
| Virtual time, less of `-race`, and void runs (2e160d0b, 94bef1d6, 290653c9) | A run is void whatever it found, and all void is a failure. The first two do cover less: pauses and unclean crashes are left to the simulator and the recorder, and most state machines meet `-race` only in eight simulated seeds. | Unchanged |

## Three later ones

| Change | Was it looser? | Now |
|---|---|---|
| `TestAPictureThatHasMovedAndRestsReachesLatecomers` got real frames (1aeedcc8) | Yes. It lost its second region, its crash, its mute, and its limit of 3 s. | `TestARemadeKeyframeReachesLatecomersAlsoAfterAFailover` has all four, with real frames. It passes, and fails if no keyframe is remade. |
| `TestOnlyAMuteThatCannotHaveLapsedErases` moved its edge to a ruling's lifetime (a5fd6881) | The new edge is exact to the millisecond. The old one still applies to a recording that outlasts a ruling, and had lost its test. | It checks both. |
| New sessions were taken back (9bbd1944) | Than 17fd8cd6, yes: three tests no longer want a change saved while its cell is away. They want all that they did at e234fa3c. | Unchanged. Two marked tests keep the stricter demand, and the deleted tests were of the deleted feature. |
