# After a crash, a stream's replay is cut short on its way and does not play

**Found by.** The simulator's regression scenarios, once [clients' new pings](bug-one-path-is-cut.md) had reshuffled them.

**How it showed.** In `a-tree-moves-onto-a-trunk-that-cannot-replay-16595`, on its own seed, one stage played again 3.08 s after the crash.
Its keyframe began to reach the viewers' relays after 1.6 s, but never played. The next left its home 1.2 s later.

**Cause.** Only the first of the replay's 13 packets came. A relay whose stream had begun after the keyframe had asked both for the rest of the stream and for a keyframe.
A request for the rest names the newest packet, and its parent took it to have all before that. The parent had no keyframe either, and got one by replay.
It sent what it had when the first packet came, and held the other packets back as not needed.

The other order failed too. A request for the rest moved the branch's mark beyond a replay that was still passing through.

**Fix.** A branch takes every packet from its mark on, whatever it is said to have. A request for the rest never moves the mark forward.
Tickets still keep any packet from going twice.

**Wrong guess.** The full trunk, where the keyframe waited 0.3 s, made it look like [the starved replay](bug-replay-starves-on-a-full-trunk.md). The packets were held back one trunk earlier, and no link dropped any.

**Tests.** `TestAskingForTheRestDoesNotCutAKeyframesReplayShort`, which fails without either half of the fix, and that scenario in `TestRegressions`.

**Cost.** A branch that has asked for the rest may be sent some older packets, which it never had and no longer needs. No format changes.
