# A spotlight on an encoder turned its backup off

A tester of WHIP pinned the main encoder and killed it. The stage stood for 15 s, until its session timed out.

**Cause.** A pin holds for all of a subject's cameras, but chose the named one while it was in reach, silent or not.

**Fix.** A camera that yields comes after the others. It costs nothing.

**Test.** `TestAPinnedEncoderHasItsBackup`.
