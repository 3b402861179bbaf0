# A short restart of all recorders was not named

**Found by** a tester of recordings. The recording lacked 0.8 s, and `interrupted` was empty.

**Cause.** A recorder covered each window that it had seen any part of, so a gap was named only if it took in a whole one.

**Fix.** The window in which a recorder is halted before the stop, and the one in which it goes on after a restart, are noted as unattended. Another copy that has all of the window takes that back, as for any gap.

**Wrong turns.** At first a restored copy did so too, and said that no relay had recorded what was only lost. And on real relays, which stop a little apart, a copy that fetched the rest of such a window then took it for attended.

A tester of the fix restarted one recorder, which was called an interruption until its copy had been merged. Readers and holders now go by all copies.

**Restarts in turn.** If both of two recorders restarted within one piece, neither had run through it, so it was named though one always ran. The account now keeps when each had its sources in such a window, and a window that those spans fill is attended.
After a crash the span comes from the tail's samples. A first try missed the recorder that came back beside another, since such a one does not cover its first window.
`TestRecordersThatRestartInTurnWithinOnePieceInterruptNothing` shows both.

**Tests.** `TestOneRecordersRestartIsNeverCalledAnInterruption`, `TestAWindowThatWasUnattendedStaysSoOnceWhatWasSoughtHasCome` and `TestARestartWithinOnePieceIsNamed`. `TestRecordersThatRestartInTurnInterruptNothing` is its control.
