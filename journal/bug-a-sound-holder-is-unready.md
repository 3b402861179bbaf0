# A holder that lacked nothing stayed unready

**Found by** a tester of the operator's tools, who restarted a relay while another's new disk was being filled from it. It said `fetching recordings` until that was done.

**Cause.** The half-made copy saw too few copies, and so said that it owed one to any chosen relay that started.

**Fix.** Nothing is owed to a relay whose copy lacks nothing.

**Test.** `TestAHolderThatLacksNothingIsReadyBeforeTheOthersHaveCopiedIt`.
