# Every WHEP player and WHIP encoder was reported as frozen for its whole visit

**Found by.** A tester of clients, with no fault.

**Showed.** A player that decoded 25 frames a second had `media_blocked` for all its seconds, and led the console's ranking.

**Cause.** Only a client with a WebSocket told its visit that media had come up.

**Fix.** These do too. Records that were written before stay as they are.

**Test.** `TestAGuestsVisitNotesThatItsMediaCameUpInTime`. In the tester's case, Chromium's player and ffmpeg's encoder now have no trouble.
