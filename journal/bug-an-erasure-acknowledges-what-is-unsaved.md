# An erasure had unsaved changes acknowledged

**Found by** a tester of the promises, in random runs.

**Showed.** A relay that could save nothing took new rules, and then an erasure. The rules got 204, and were gone after one crash. So was an erasure that its own retry had followed.

**Cause.** An erasure trims the records before it as soon as it is folded, and a trimmed record counts as committed. The erasure, which restates the rules, was on no disk.

**Fix.** A request whose record is trimmed waits for a new one, which has the erasure and the rules that stand (`resaveTrimmed`).

**Not chosen.** Trimming only once the erasure is committed. Other relays trim too, and do not know when that is.

**Test.** `TestAnErasureDoesNotHaveAnUnsavedChangeAcknowledged`.
