# After a crash, a stream's replay crosses a full trunk and does not play

**Found by.** The simulator's regression scenarios, once [clients' new pings](bug-one-path-is-cut.md) had reshuffled them.

**Open.** In `a-tree-moves-onto-a-trunk-that-cannot-replay-16595`, on its own seed, one stage plays again 3.08 s after the crash, with notices all along. Seeds 1 to 30 pass, with and without the pings. No client takes a path for cut in it.

**What is known.** Ten base layers move onto a trunk that can just carry them. This one's keyframe waits there for 0.3 s, and begins to reach the viewers' relays 1.6 s after the crash, but never plays. The next leaves its home 1.2 s later.
Why the first does not play has not been traced. It looks like a rest of [the starved replay](bug-replay-starves-on-a-full-trunk.md). No fix has been tried.

**Test.** That scenario's row in `TestOpenBugs`.
