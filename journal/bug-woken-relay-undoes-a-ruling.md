# A relay that woke from a pause let a removed person back in

**Found by.** A seeded test that a developer wrote while mending the clients.

**Seen.** A seeded test changed every request around a crash, a drain and a pause. In three of four pauses, all was right until the relay woke. Then a readmission, a mute or a pin came back that the host had since reversed.

**Cause.** The request had waited in the paused relay's socket. The client repeated it on another relay, and went on. The woken relay read it as new, and gave it the latest date.

**Fix.** A client hangs up before it repeats a request, and that hang-up waits right behind it. So before a host's request or `take_floor`, the relay reads all that has arrived, and drops the request if its client has gone.
That alone failed for a hang-up that is late or lost. So a relay that has just been stopped for 400 ms also closes a connection on which it reads a host's request. A client that is still there resumes, and repeats it.

**Tests.** `TestARulingThatIsReadWithItsClientsHangUpIsDropped`, `TestAWokenRelayDoesNotUndoARemovalWithAnOldRequest`, and `TestChangesAroundAFaultAreWhatEverybodySees`, which takes `-seeds`.

**Cost.** One more system call for such a request, and a timer of 100 ms. A client that hangs up without waiting for the reply may lose its request. A host who acts during such a stop reconnects.

**Not covered.** [Other requests and moments](bug-woken-relay-acts-on-other-old-requests.md) were mended later. [A request that the network delays](bug-delayed-request-undoes-a-ruling.md) is open.
