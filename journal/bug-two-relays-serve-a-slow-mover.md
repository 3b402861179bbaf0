# Two relays sent a slow mover the same packets

**What happened.** A client that moved with an [overlap](leaving-a-draining-relay.md), and lost its handshake's last flight for 2 s, was sent the same packets by both relays. It handed none up twice.

**Found by.** [A run on many hosts](runs-on-many-hosts.md#the-bad-day-again) broke `ordered_once` 44 times, while the lab's sockets dropped 457,000 packets. It kept no record.
So we ran the galleries of `TestFullSockets` for 8 s, with 3 to 15% loss, lines that stall for up to 1.5 s, and relays that stutter or are throttled.

| | Seeds | Broke `ordered_once` |
|---|---|---|
| No full sockets | 120 | 0 |
| Full sockets | 240 | 1, 24 times |
| Full sockets, after the fix | 600 | 0 |

**Cause.** The judge was right. The new relay waits 2 s for `take_over`, in case that was refused, and counted from its own end of the handshake.
The client asks for its marks only once its end is up, which took 3 s longer. The old relay plays on for up to 4 s.

| Option | Verdict |
|---|---|
| Wait 5 s, by when the old relay has hung up | It covers every case, but the protocol promises about 2 s. |
| Count from the client's first report | A client that gets no media need send none. |
| The old relay hangs up after 1.5 s | Each slow handshake would be a gap, and a stranded relay does not hear of the move. |
| **Count from the client's last flight** | Chosen. A client repeats it until it has the answer. |

**Test.** `TestAClientIsHeldWhileItRepeatsItsHandshake` failed before. Once, by hand, we withheld a real DTLS handshake's last flight for 4 s. Media began after 2.0 s before the fix, and after 6.0 s with it.

**Not shown.** That the real run had this cause. [The audit can also blame a repair](bug-the-lab-blames-a-repair.md) of what the lab has dropped, though no seed here did.
A client that stands still for 2 s in mid-move repeats nothing, and can still be served by both.
