# An ending from beyond a cut ends the next meeting too

**Open.** Found while tying [hosts' rulings to their meeting](bug-an-ended-meetings-host-rules-the-next.md).

**Shows.** A meeting is ended on one side of a cut, and the next begins there. A host on the other side then ends the first as well. At the heal the next meeting's people are closed, and its rulings are void. `TestAHostOfAnEndedMeetingDoesNotEndTheNext` shows it.

**Cause.** One register holds a name's endings, and the later stands.

**Why it is not fixed.** The second ending has acted: its side has given out its generation, and may have begun a meeting under it. Dropping it would lower a version, which tokens, lists and earlier releases rely on never to fall.
A fix needs an ending that names the meeting it ends, and two generations that count as one. That was not tried.
