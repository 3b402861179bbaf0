# A holder with no webhook swallowed `recording.ready`

**Found by** a tester of the operator's tools, who added `webhook` by restarts in turn. Every other event came.

**Cause.** A holder with no receiver marked the event as sent, as is right in a cluster that has none. The other holder took its word.

**Fix.** Relays tell each other whether they have a webhook, as they do of their buckets. One with none leaves the event owed while any member has one.

**Cost.** The event waits for that holder's restart. `trunkline status` names the relay meanwhile.

**Test.** `TestARecordingIsAnnouncedThoughItsHoldersGetTheWebhookLast`.
