# One client froze a relay from within its limits

**Found by.** The review of the release at cb3363e.

The limits counted datagrams and bytes, and a client chooses how much work each of those causes. We went through every loop, index and queue of the edge that a client sizes.

| What a client could do | Now |
|---|---|
| Name 650,000 packets in one datagram of transport-wide feedback | RTCP is charged for each report, word and named packet: 50,000 items a second. |
| Fill datagrams with NACKs, FIRs or small reports | The same allowance. |
| Have a resting screen's 5,242 packets sorted at each of 50,000 sender reports a second | The home looks once for each repeat that it would allow. |
| Send 278 parameter sets in a packet, each compared with all that are kept | Each unit of an aggregate counts as a packet of 400 bytes. |
| Send an aggregate that is cut into 340 packets, for every relay and viewer | The same charge. |
| List 25,000 parameter sets in an offer | Only as many are read as H.264 has ids for. |
| Send 6,000 packets of sound a second, which pushed other voices out of the chorus | A microphone may send 400 a second, as the shortest Opus frames need. |

Read and left alone, since each is bounded by a constant for each charged packet or message: the gaps in a layer's numbers (256), its held packets (2,048), a sender's arrival times (4,096),
a search of a viewer's history (8,192, for 2,000 packets a second), a join's marks, a view's tiles, and a shard's mailbox.
A resting screen's repeats are not charged, and can add 2 MB a second for each layer. Nor is the fan-out of a speaker's `publish` and `take_floor`, beyond 50 messages a second.

**Cost.** A viewer's feedback is read for up to about 30,000 packets a second, which is some 280 Mbps.

**Tests.** `TestRTCPIsChargedForAllThatItNames`, `TestAnAggregateIsChargedForEachOfItsUnits`, `TestAFloodOfSoundDrownsNoOtherVoice`, `TestAnOffersEndlessListOfParameterSetsIsNotReadToItsEnd`.
With real processes: `TestFeedbackWithinTheLimitStopsNobodyElse`, `TestARestingScreensReportsStopNobodyElse`, `TestManySmallParameterSetsStopNobodyElse`.

`TestRandomMeetings` plays senders and viewers that lose, move and lie against real shards and a real cascade. CI runs 24 seeds and five that once failed. Seeds 0 to 7,399 were run once, and all passed.
