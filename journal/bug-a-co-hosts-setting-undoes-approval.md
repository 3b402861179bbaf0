# A co-host's chat setting turned the approval of questions off

**Found by** a tester of the clients. One host's line dropped for 3 s, and unscreened questions then reached everybody.

**Cause.** The page sent all four rules as it last knew them.

**Fix.** `set_rules` may carry `was`. The relay then changes only the rules that differ from those, and the page always sends it.

**Open.** The rules are still one register. Of two changes on relays that have not heard of each other's, as in a cut, the later stands whole. A tester of the fix saw that within 50 ms. A register for each rule has not been tried. `TestChangesOfTwoRulesOnBothSidesOfACutBothStand` is expected to fail.

**Test.** `TestAChangeOfOneRuleKeepsAnotherThatItsHostHadNotSeen`.
