# The Go client said "nothing was done" of a request that a lost relay had taken

**Found by** the recorded check.

**Showed.** A host deleted a question during a cut, and their relay crashed before it replied. The next relay, beyond the cut, had not heard of the question. `SetState` returned its words, "so nothing was done", and the question was gone at the heal.

**Cause.** A relay speaks only for itself. Only the client knows that the request is a repeat.

**Fix.** The client's error then says that the request may or may not hold. The reason is still `no_quorum`. The browser library was not tried.

**Test.** `TestARequestThatALostRelayMayHaveTakenIsNotCalledUndone`.
