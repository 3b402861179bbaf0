# A short partition gave a false `meeting.ended`

**Found by.** The review of the release at cb3363e.

**Showed:** a relay with 500 viewers was cut off for 10 s, and the meeting's other relay emptied meanwhile. The meeting was said to end, and to start again.

**Cause:** each look replaced the relays that had the meeting by those that answered, so the silent one was forgotten.

**Fix:** the book keeps each relay where it saw the meeting until that relay answers without it, or for 30 s.

**Test:** `TestAMeetingDoesNotEndWhileARelayWithItsClientsIsBrieflyCutOff`. **Cost:** none known.
