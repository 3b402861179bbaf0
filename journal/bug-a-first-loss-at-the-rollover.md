# A stream was dead for good if all that it sent before its first rollover was lost

**Found by.** A tester of the clients.

**Showed.** A Go sender failed over when its next RTP number was 65,535, and its first packet to the new relay was lost. Its camera never played again, and nobody was told.

**Cause.** SRTP counts rollovers of the sequence number, and does not send that count. The relay took a stream's first packet for count 0, while the sender was at 1. No packet was authentic after that.

**Fix.** A stream's first packet is tried with count 1 too. That is at the receiver, so it serves browsers and encoders as well. What the relay sends begins far from a rollover.

**Test.** `TestAStreamIsReadThoughAllBeforeItsRolloverWasLost`.

**Cost.** A packet of an unknown stream is copied, and checked twice if it is not authentic.
