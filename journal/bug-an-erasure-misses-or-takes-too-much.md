# An erasure of activity missed some things, and took others

**Found by.** A tester of events (the first row), and a tester of the promises.

| Showed | Cause | Fix | Test |
|---|---|---|---|
| An item that was posted again was closed or hidden on one relay. | Boards and clients kept states through an erasure. | States go with the rest. A client takes a post that is dated after the deletion. | `TestAnErasureTakesTheStatesOfItems`, `TestADeletedItemComesBackOnlyIfItIsPostedAnew` |
| An anonymous question just after it was lost. | Its date is rounded down to the second. | The acknowledgement waits until that second is over. | `TestAnAnonymousQuestionJustAfterAnErasureIsKept` |
| A meeting that was held beyond a cut stayed. | Only generations that the relay knew were erased. | Replicas apply an erasure to every generation. The first fix left out later ones. | `TestAnErasureHoldsForAGenerationThatWasBeyondACut`, `TestAnErasureHoldsForAGenerationThatItsRelayHadNotHeardOf` |
| Erased text stayed on every disk. | It followed newer rules in its stream, which could not be trimmed. | A replica restates those rules in another erasure. | `TestRulesFromBeyondACutKeepNoErasedTextOnDisks` |
| An erased post came back at a failover. | Its client repeats what was never acknowledged. | The repeat states its first date. | `TestTheRepeatOfAnErasedPostDoesNotBringItBack`, `TestTheRepeatOfAnAppliedPostStatesItsDate` |

By reading, rules that had arrived in the erasure's own turn were trimmed and not restated. It now folds them first.

**Cost.** An erasure takes up to a second more. A repeat of a post that never had any reply has no date to state, and counts as new.
