# RTMP cut off feeds that ffmpeg can play

**Found by** a tester of the connectors, with ffmpeg's default codecs for FLV, and with AAC in the layout `5.1(side)`.

**Cause.** gortmplib's connection gives only parsed messages, so each was parsed and written again. The library knows few codecs, and drops parts of headers.

**Fix.** The library still does the handshake and the commands. Its plain reader of chunks then takes over. Chunks depend on those before them, so that reader is first given a copy of what the connection has read.

**Test.** `TestOddLiveFeedsPlay`.

**Cost.** RTMPE, which the manual never offered, no longer works.
