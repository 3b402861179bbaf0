# At 60 kbps over HTTPS, a new connection starts 3 s behind

**What still happens.** At 60 kbps over HTTPS, a new connection starts 3 s behind.

**Found by.** The client's test of a slow reader on HTTPS, in 4 of 80 runs. Its proxy held 21 to 25 kB, each time just after a lost connection.

**Cause.** A tunnel's first window is 24 kB, which is 3.3 s of that line. The queue has drained 3 s later.

The connection was lost without need. A client hears nothing before a message's end, and in the one run that was traced it had heard nothing for 517 ms.
So it doubted its relay, and dialled again. On a full line the new Hello queues behind the old connection's bytes, and the relay is heard first.
But that test's proxy gave each connection 60 kbps of its own, so the Hello won. A proxy that limits each connection can do the same.

The test adds up what is held and takes it for seconds of one line, so its proxy now has one line. Its rates, times and limits are the same.
It then passed 320 of 320 runs, with no lost connection.

**Not tried.** More patience on a thin tunnel would put off a real failover. A smaller first window would hold up every viewer's first keyframes.

**Test.** `TestANewTunnelOnAVeryThinLineIsNeverFarBehind` shows the first window. No test shows the needless connection, which depends on chance.
