# The Go client joined a frame that was cut short to the next keyframe

**Found by.** A test of mutes, while its process was stopped now and then to find unsteady tests. It showed in 1 of 3 runs, and then in about 1 of 30 with a trace.

**Seen.** After an unmute, `OnFrame` got one frame made of the head of an old one and a whole keyframe. The frames after it could not be decoded.

**Cause.** A mute, or any other end of a slot's stream, can fall inside a frame that is being paced. The relay then goes on with a keyframe.
In H.264 a packet in the middle of a frame may look like a start, so the client believed no start until the frame before had ended. It never checked that the two packets were of one frame.

**Fix.** A packet belongs to an unfinished frame only if it is its sender's very next, or has the same timestamp.

**Wrong guesses.** That the relay forwarded a frame that needs a withheld one. It does not.

**Cost.** None.

**Test.** `TestAFrameThatTheRelayCutsShortIsNotJoinedToTheNext`.
