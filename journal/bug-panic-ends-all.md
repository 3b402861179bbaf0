# A panic while serving one client ended its relay

**Found by.** The review of the release at cb3363e.

The relay had no `recover`. So one [long packet of sound](bug-long-sound-crash.md) ended every relay that had a listener, with their other meetings, trunks and stores.
Can a panic safely end only the client that was being served?

| Where | Decision | Why |
|---|---|---|
| A client's packet: ICE, SRTP, RTP and RTCP | Ends that client | It changes only the client's own state, and hands the cascade whole packets. |
| A visit to a viewer, or feedback to a sender | Ends that client | A visit reads shared frames and never changes them. It shares the shard's batch, which is emptied, and its seats and demand, which `Detach` gives back for every slot. |
| An event from the cascade, or a call from signalling | Ends the relay | It is halfway through a meeting's clients, and nobody knows which have been told. |
| The cascade, the mesh and the stores | Ends the relay | Tickets and votes are safe across a crash, and not across half a step. To go on could send a packet twice or lose an acknowledgement. |

So a source is never dropped for a panic: its packets have gone to other relays, and nothing says that it is the cause. If one makes every visit panic, its viewers are closed and resume,
while other meetings, the trunks and the stores go on.

The client is served nothing more, is closed as `timed_out` within 250 ms, and resumes. No packet is rebuilt under a number that it has used, since the connection's keys end with it.

**It is still a breach.** The relay logs the panic with its stack as an error. The lab reads each process's log for that, and counts it against `keeps_running`. `relaytest` fails the test.
The simulator and the edge's own tests set no `Panicked`, so there a panic is not stopped at all.

**Cost.** One deferred call for each packet and visit. It was not measured.

**Tests.** `TestAPanicWhileServingOneClientEndsOnlyThatOne`, `TestAPanicWhileServingOneSenderEndsOnlyThatOne`, `TestAClientThatPanicsIsLostAndItsShardServesOn`, `TestAPanicThatARelayOutlivesIsAFailure`.
