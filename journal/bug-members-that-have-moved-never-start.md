# A cluster does not start again at other addresses

**Found by** a tester of the operator's tools, who stopped three founders and started them on other ports, as pods come back on other nodes. None became ready, and `recover` got 404.

**Cause.** A member that had moved opened no link until the voters had agreed on its address. A voter that starts must first hear all others, over links.

**Fix.** Relays tell each other where they are in the sealed applications that they already exchange, and link by that until the log has it. A relay passes on only the addresses of those that it reaches, so no stale one spreads.
The mover then asks for the change over its link. It first waits 3 s for a refusal, so a copy of a running relay still exits.

We did not take addresses from hellos, since with all relays moved nobody knows where to send one.

**Also.** After a scale to zero the last member may be a pod that is not started again. The others then rightly wait, but named nobody and could not be recovered.
They now name the members that they miss, and serve `recover` while no member answers them.
At first the relay that was asked became a cluster alone. A tester asked the one that had left first, and it admitted somebody who was removed later. All that wait now become members together.

**Shown by** `TestAClusterStartsAgainAtOtherAddresses`, `TestMembersThatHaveMovedServeWhileAVoterIsAway` and `TestRelaysThatHaveLeftRecoverWhenTheLastMemberIsGone`.
