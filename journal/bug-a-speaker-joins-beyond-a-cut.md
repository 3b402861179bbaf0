# A speaker who joined beyond a cut was live

**Fixed in a meeting with an event.** A relay that is out of touch withholds a new sender's sources and seat, under a mark in her resume token (`signalling/unconfirmed.go`). Whichever relay she is on takes it away only after a linearizable read of the meeting's decisions, since a path alone would put her on air for the heal's first second. Resumes go on. `TestASpeakerWhoJoinsAnEventBeyondAPartitionIsNeverOnAirInARehearsal` showed it.
At first she was kept backstage. She then saw nothing of the live meeting, and her captions and posts went to the crew alone. Now she is told that every kind is muted, which every client already understands.

**Then fixed in any meeting that a host has taken live.** That ruling shows the far side that the meeting rehearses, as an event does. `TestASpeakerWhoJoinsBeyondAPartitionWaitsInAMeetingThatHasRehearsed` showed it.

**A meeting's first backstage cannot be covered,** if it is decided during the partition. The far relay has had the same inputs as if no host had done anything, and in that history joins must go on.

| Option | Why not |
|---|---|
| Hold every new sender out of touch | No ordinary meeting could begin in a region that is cut off, or that is the last one left. That takes back a promise. |
| Refuse a first backstage unless every relay has been warned | One dead relay would then keep the whole audience watching what a host wants to hide. It would stop the setting up of events too. |
| **She is live, and is told so** | Chosen. Nobody who is told that they are backstage is on air, the host's reply names her relay in `unreached`, and she goes backstage at the heal. Speakers who were live there stay so for the same reason. |

[The promises](../docs/promises.md#the-fault-model) state that. `TestASpeakerWhoJoinsBeyondACutIsBackstage` asked for the first option. In its place, `TestAMeetingThatHasNeverRehearsedTakesSpeakersBeyondAPartition` runs both histories.
