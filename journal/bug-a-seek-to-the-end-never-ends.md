# In Firefox a seek to a recording's end never ended

A tester of the clients pressed End, and read "Loading…" for good.

**Cause.** Firefox waits for a sample at the time sought, and there is none at the very end.

**Fix.** A seek goes to 0.1 s before the end at most.

**Cost.** A paused player stands that much before its end.

**Test.** The last step of `TestARecordingPlaysAndSeeks` passes without the fix too. So did 16 other seeks in Firefox to the end of a made-up recording, paused and playing, with five lengths of the last piece. So no test shows it.
