# A viewer and its senders leave a stranded relay for different regions

**Found by.** The simulator's sweep, plain seed 501037: after a star's hub crashed, a tile stood for 3.8 s.

**Cause.** Every other relay was apart too, so each client put them off for 300 ms, and then dialled the first in its list. The viewer's first had become stranded meanwhile.
It then went on with those that it had not tried, and so skipped the second, where the senders went.

**Fix.** The relays that were put off count as untried again. The browser library keeps their connections open, and never had the fault.

**Test.** `TestTheNextRelayThatWasPutOffGoesBeforeAnyLaterInTheList`.
