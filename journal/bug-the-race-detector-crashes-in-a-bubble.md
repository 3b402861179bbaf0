# The webhook's tests now and then crashed the race detector

**Found by.** One of two runs of the full suite, which ended with `ThreadSanitizer: CHECK failed`.

**Cause,** by Go's source and its issue 78156. All timers of a `synctest` bubble share one context of the race detector. A goroutine that finds a timer due runs it itself, so two threads can use that context at once.
These tests have seven reporters whose timers are all due at the same instants.

**Fix.** Their bubbles run on one thread. The detector goes by the order of events, so it needs no second thread to find a race.

**Test.** None can force the crash.

**Cost.** None in the product.
