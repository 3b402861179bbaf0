# A post went to an ended meeting on the word of a voter with an empty disk

**Fixed.** [The seeded test](one-seeded-test.md) found it in seed 8000018. Of three relays, east and west committed an ending while south was cut off. West then lost its disk, and east was cut off as south came back.
South acknowledged a chat line in the ended meeting, six seconds after the ending was confirmed.

**Cause.** A relay that was out of touch asks the others for the meeting's generation, and most voters' answers suffice, since one of them has any decision. That is false of a voter that has lost its disk.
Raft gave west no vote, but activity counted it.

| Option | Verdict |
|---|---|
| Count such a voter as away in `membership.InTouch` | Every relay would have to know of it at all times, and the log itself goes by that test. |
| Take no post after a partition until there is a leader | Each heal would wait for an election, and one of two relays would take none. |
| A flag in the answer's unused byte | Release 0e3df26c reads that byte, and would carry posts into the next meeting. |
| **It answers with the generation zero until it has recovered** | Chosen. The others' answers must then be most voters', or every relay must have answered. |

A doubt used to lapse after a minute in touch. It now also needs such an answer, or every relay in reach.

**Cost.** With one of three voters wiped and another away, a relay that was out of touch takes no post. No decision can be made then either.

**Tests.** `TestAVoterThatHasLostItsDiskIsNoWitnessOfEndings`, and the plan `a-wiped-voter-has-lost-an-ending`.
