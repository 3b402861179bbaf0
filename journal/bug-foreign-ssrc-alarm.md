# The lab blamed a relay for a foreign SSRC

**Found by.** The review of the release at cb3363e.

**How it showed.** One real run broke `ordered_once` with packets of an SSRC that was "neither in its answer nor of a connection that had hung up".

**Cause.** A port that a client has closed can go to another, which then gets the last packets. The lab excuses the SSRCs of connections that have hung up.
But it recorded those through the connection's witness, and an attendee that reconnects only to leave has none. That this caused the one alarm is an inference: the run was not repeated.

**Fix.** Every attendee's connection is recorded when it hangs up. A leaving attendee's was recorded early, as it began to leave, so the excuse is now narrower there.

**Tests.** `TestAConnectionMadeWhileLeavingIsRecordedWhenItHangsUp`. `TestAStrayMustBeOfAConnectionThatHasHungUp` still catches any other SSRC.

## The other alarms of `ordered_once`

No logs of these runs remain, so none is proved to be explained.

| Alarms | What fits |
|---|---|
| 189 in [a collapse of 400 relays](four-hundred-relays.md) | It ran before [a moved client's relay asked the home](asking-the-home.md). |
| Two in throttled runs | [A packet that the client held behind a gap](bug-packet-handed-up-twice.md), if they were hand-ups. |
| 78 in [a collapse](baseline.md), with a layer that was sent from 47 packets back | Not the held packet, since the relay sent these. The guess was a position that is forgotten after 10 s. A simulated move to a relay that was 10 s behind did not show it. Nor did 500 lagging seeds on that run's own commit, ee7b488, with up to 69 steps of lag in place of 19. That commit already asked the home, and knew `complete` marks, so neither fix explains them. It lacked [the excuse for the kernel's reordering](packets-that-the-kernel-reorders.md) and for overflowing sockets, which that run had. Those give alarms for late packets, and so fit the count but not this example. |
| [One resend that no report allowed](runs-on-many-hosts.md) | The run was void. [The excuse for the kernel's reordering](packets-that-the-kernel-reorders.md) does not reach across hosts, where one overtaken packet gives this alarm. |

None has come back in the independent checks of this round, nor in the all-hands on too few cores.
