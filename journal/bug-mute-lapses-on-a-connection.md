# A mute lapsed after 24 hours on a connection that stayed

**Found by.** The review of the release at cb3363e.

**Cause.** Any later ruling or renewal judged the connection afresh, as if it were new. Places on stage, and WHIP encoders, had the same fault.

**Fix.** A connection keeps what it had until the opposite ruling. The ledger forgets the ruling, so a relay also states its people's mutes to hosts, in a field that older relays skip.

**Tests.** `TestAMuteOutlastsADayOnAConnectionThatStays`, `TestAMuteDoesNotLapseOnAConnectionThatStays`, `TestALapsedRulingHoldsUntilItsOpposite`.
