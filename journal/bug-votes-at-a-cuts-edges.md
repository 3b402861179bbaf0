# A closed poll took votes as a cut began, moved or healed

**Found by** a tester of the promises. Each vote was sent after the closing's 204, and counted.

| Case | Cause | Fix | Test |
|---|---|---|---|
| The cut has just begun | The closing waited 0.7 s from its request, and not at all for one relay. The other side had yet to see the cut. | It waits 1 s from when any relay that lacks it was last in reach. | `TestAClosingWaitsUntilThoseBeyondACutHaveSeenIt` |
| The cut moves to the three replicas | Only they had the closing, since relays with no board confirm without fetching. | While two relays are away, those fetch it too. | `TestAClosingInACutHoldsWhenTheCutMovesToItsReplicas` |
| The closer's region dies before the heal | The relay waited only for streams whose writers answered. | It waits for [all that any relay holds](bug-stale-answers-at-a-heal.md). | `TestAnExportHasWhatOnlyRelaysThatHaveJustRestartedHold` |

**Cost.** A closing takes up to 1 s if a relay has just gone.
