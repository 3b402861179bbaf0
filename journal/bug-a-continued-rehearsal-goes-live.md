# A client that continued a rehearsing session went on air

**Found by.** A tester of the clients.

**Showed.** A Go speaker was backstage. A new client resumed its session beyond a cut, where nobody knew of the rehearsal, and was live.

**Cause.** The backstage mark lived only in the first client.

**Fix.** The resume token states it, and a sender gets a new token before it is told of the change.

**Test.** `TestAClientThatContinuesARehearsingSessionStaysBackstage`.

**Cost.** One more message to each sender at each change of phase.
