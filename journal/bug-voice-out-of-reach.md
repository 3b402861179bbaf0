# A listener lost a voice with no notice

**Found by.** The simulator, once its judge was stricter.

Only a slot of video had a status. So in a partition, somebody who heard a speaker and did not watch them got seconds of silence with no reason. The simulator showed it in about one run with sound in 200.

A listener's visits now look through the meeting's microphones a few times a second, and tell of each that has been unreachable for half a second. That wait keeps a sender's move from costing everybody two messages.
The status ends when the microphone is in reach again, or has gone.

**Cost.** Two messages to each listener for each microphone that is cut off.

**Test.** `TestAListenerIsToldOfAVoiceThatIsOutOfReach`.
