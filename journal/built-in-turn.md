# TURN over TLS on the HTTPS port

**Problem.** Behind a firewall that passes only TLS on 443, ICE-TCP fails, since its first bytes are no TLS. Chromium gave an error after 9 s, and Firefox after 19. Only a second server, such as coturn, helped.

## Where an allocation leads

| Option | Verdict |
|---|---|
| A UDP socket for each allocation, with a filter on peers | Not built. A relay behind a NAT with no hairpin cannot reach its own advertised address. All such viewers would seem to share the relay's own address, as one line. And the edge would not see the TLS connection's backlog, so a slow line would lose packets in a socket's buffer. |
| A pipe into the code for ICE-TCP | **Chosen.** With no socket there is nothing to aim at another host. The edge sees the client's address, and begins no frame while the connection is clogged. |

pion writes each packet by itself. Gathering a burst into one TLS record took `BenchmarkABurst` from 392, 346 and 307 µs to 248, 204 and 236, in turn on one busy core. That includes the client's work.

pion does not tell an allocator whose allocation it is making, so each connection has its own `turn.Server`, which is a goroutine and two small maps.

## Sharing the port

RFC 7443 gives TURN a name in the TLS handshake, and neither browser sends it. So a connection that names nothing is sorted by its first decrypted byte.
It then reaches the HTTP server late, and that silently undid the API's guard against a request that is held up on a fresh connection. The guard now goes by the time of the accept, and has a test under TLS.

## When a browser uses it

| Option | Verdict |
|---|---|
| Always, as with the operator's servers | Not built. Every join and failover would pay a round trip for credentials, and a TLS handshake that nearly nobody needs. |
| After media has been blocked once, beside the direct ways | **Chosen.** It stays on while only TURN passes, so a failover does not wait again. |

In `TestAMeetingWorksWhereOnlyTLSPasses`, on three busy cores, Chromium played after 2.4 to 3.0 s and Firefox after 6.8 and 7.1. Firefox's first try runs to its timeout of 6 s. Both were connected again within 0.4 s of their relay's stop.

**A wrong guess.** Firefox at first never dialled. The suspect was its distrust of loopback addresses, but it refuses TLS to a TURN server that has no host name.

WHIP and WHEP are not offered this server. They cannot say that they have been blocked, so each would open an allocation.
