# One dead HTTP/2 connection kept a withdrawn key good, and stopped webhook events

**Found by** a review of the design, with a mock provider and receiver behind a firewall that forgot its connections.

**How it showed.** New connections worked, yet every request timed out for 942 s, until TCP gave up. A key that the issuer had withdrawn still let people in, its new key did not, and no webhook event came.

**Cause.** A request's timeout ends only its HTTP/2 stream. Go uses the connection again, and by default never pings it. Each outside service had a client of its own, so each had to get this right by itself.

**Fix.** Package `sys/outbound` is the one client. It pings a connection that has been silent for 5 s, and closes it after 5 s more. HTTP/1.1 had a smaller form of the fault: each dead connection in the pool cost one request, and sign-in keeps 32. So idle connections are closed after 10 s.

**Test.** `TestConnectionsThatDiedInSilenceAreGivenUp`.

**Cost.** A request after 10 s of quiet makes a new TLS handshake.
