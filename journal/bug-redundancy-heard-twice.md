# Redundant sound from two packets back was heard twice

**Found by.** A tester of the clients, with a WHIP sender of its own.

**Cause.** RFC 2198 lets a block repeat any earlier packet, and gives it no sequence number. The relay took the last block for the packet just before. After a loss it filled the gap with sound that it had passed on already.

**Fix.** A block is used only if no packet fits between its end, by its own Opus header, and the present timestamp.

**Test.** `TestRedundancyFillsAGapOnlyWithThePacketThatWasLost`.

**Cost.** A lost packet just before a pause in sending is not mended, nor any of a sender whose blocks are further back.
