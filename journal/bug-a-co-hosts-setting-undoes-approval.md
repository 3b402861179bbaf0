# A co-host's chat setting turned the approval of questions off

**Found by** a tester of the clients. One host's line dropped for 3 s, and unscreened questions then reached everybody.

**Cause.** The page sent all four rules as it last knew them.

**Fix.** `set_rules` may carry `was`. The relay then changes only the rules that differ from those, and the page always sends it.

**What failed.** The rules were still one register. Of two changes on relays that had not heard of each other's, as in a cut, the later stood whole. A tester of the fix saw that within 50 ms. Each rule now has its own stamp (`board/rules.go`).

**Cost.** About 60 bytes more in each record of rules. A relay of an earlier release still goes by the later record as a whole, and its own records set every rule.

**Tests.** `TestAChangeOfOneRuleKeepsAnotherThatItsHostHadNotSeen`, `TestChangesOfTwoRulesOnBothSidesOfACutBothStand`, `TestADelayedChangeIsSupersededOnlyByOneOfItsOwnRule`.
