# A relay that was cut off exported an empty meeting

**Found by.** A tester of events.

**Showed.** `GET /activity` gave 200, no items and no word of the cut.

**Cause.** Alone, the relay became its own first replica, and took itself to have caught up.

**Fix.** A relay that has no second one to save with does not catch up that way, and answers 503. Every export names the `unreached`. The CSV, and reads of rulings, name them if they are two or more, since one alone can acknowledge nothing.

Just after a heal, or a far post, nobody is unreached and records are still on their way. So an export also asks each relay how far it has written, and waits for that.

**Tests.** `TestAnExportBeyondACutSaysWhatItMayLack`, `TestAnExportHasWhatAnyRelayInReachHasAcknowledged`.

**Cost.** An export asks every relay, and waits up to 1.5 s for one that has just fallen silent. A client on such a lone relay has no lists.
