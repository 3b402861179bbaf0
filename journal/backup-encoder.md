# A backup encoder

## The problem

A WHIP encoder has no session to resume. When its relay died, the event's main picture was gone until the encoder gave up and connected again, and a draining relay told it nothing.

## The choice

A second encoder may publish the same source on another relay, and viewers get the one that is live. Broadcasters already run two encoders, so this needs nothing new of them.
Moving one encoder was the other option. WHIP has no message for that, and encoders differ in whether and when they retry.
A relay that closes a connection now also sends DTLS's `close_notify`, so that an encoder learns of it at once.

On real processes the picture was back 1.2 to 2.0 s after the first encoder's relay was killed, and 0.12 to 0.19 s after it was drained. [The manual](../docs/whip.md) has the rules.
