# A receiver that was down for 15 minutes lost events, and a restart lost `visits.ended`

**Found by** a reader of the manual, which admitted both beside "at least once". A review of the design then lost an event that way on real relays.

**Cause.** An event was dropped after 15 minutes of failures, so that one which the receiver cannot take would not hold up the rest. But a timer cannot tell that from an outage. Visits waited only in their relay's memory.

**Fix.** No event is given up. Once the oldest has failed for 15 minutes, the reporter tries another meeting's next event just after each failure, and goes on while those are taken. A receiver that is merely down fails both, so it still gets all in order. A meeting's own events never pass each other.

Batches of visits now wait in a stream, beside the facts. So they are copied, handed over at a leave and restored like those. The reporter posts the batches of a relay that has gone. A log of their own was set aside, since it would have gone with its relay.

**Tests.** `TestEventsOutlastALongOutageOfTheReceiverInOrder`, `TestAnEventThatIsAlwaysRefusedHoldsUpOnlyItsMeeting` and `TestAVisitThatWaitsOutlastsItsRelay`. They replace two tests of when an event is given up.

**Cost.** With `visits: true`, each batch that is not taken at once crosses the trunks, behind media. Events that have passed a refused one stay in the queue behind it, so a new reporter repeats them, and after 32,768 all wait again.

A tester of the promises met the same loss after a 410, which only a restart ends. That relay had also gone on posting visits. A 410 or a `Retry-After` now holds for all of a relay's events.

A tester of the fix found that one refused batch stopped its relay's visits for good. They have no order, so a batch that fails now moves to the end of the stream: `TestABatchThatIsAlwaysRefusedHoldsUpNoOther`.
Each refused meeting also cost the others a round of 30 s. The reporter now goes on at once if the receiver has shown that it is up: `TestManyRefusedMeetingsDelayNoOther`.
