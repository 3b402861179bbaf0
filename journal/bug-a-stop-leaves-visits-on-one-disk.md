# A relay that stopped left its last visits for the webhook on its own disk

**Found by.** A tester of the promises.

**Showed.** Twenty people closed their tabs while the receiver answered 503. Their relay was stopped, and came back with a new disk. The receiver never got their `visits.ended`.

**Cause.** Such visits are written only as their relay stops. It waited for its own disk, and it was a race whether another relay had fetched the batch by then.

**Fix.** Each batch is committed to the region's replicas, and a relay that stops waits for that, for a second at most.

**Test.** `TestAVisitThatIsWrittenAtAStopOutlastsItsDisk` failed in one run of five before, since it is that race. The tester's case failed three times of three, and now passes as often.

**Cost.** Replicas sync each batch at once, which is at most once a second for each relay.
