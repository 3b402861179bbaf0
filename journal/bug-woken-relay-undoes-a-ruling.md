# A relay that woke from a pause let a removed person back in

**Seen.** A seeded test changed every request around a crash, a drain and a pause. In three of four pauses, all was right until the relay woke. Then a readmission, a mute or a pin came back that the host had since reversed.

**Cause.** The request had waited in the paused relay's socket. The client repeated it on another relay, and went on. The woken relay read it as new, and gave it the latest date.

**Fix.** A client hangs up before it repeats a request, and that hang-up waits right behind it. So before a host's request or `take_floor`, the relay reads all that has arrived, and drops the request if its client has gone.
This needs no clock and no quorum, and works with older clients.

**Tests.** `TestARulingThatIsReadWithItsClientsHangUpIsDropped`, and `TestChangesAroundAFaultAreWhatEverybodySees`, which takes `-seeds`.

**Cost.** One more system call for such a request. A client that hangs up without waiting for the reply may lose it.

**What is left.** The request still takes effect late if the relay stops between that read and acting on it, or if the hang-up is lost on the way while the request gets through.
Closing that needs a ruling to carry its client's date or an id, which is a change of the protocol and of the rulings' log.
