# A half-copied file cuts `keep_days`, and deletes recordings

**Found by** a tester of disks and reloads, who cut a file after the 3 of `keep_days: 365`. The reload took it, and a recording of four days was deleted.

**Cause.** A reload looked for a cut only among relays and trunks.

**Fix.** It refuses a file whose last byte is a digit of a `keep_days` that deletes sooner than the running one.
A pattern found that at first, and a tester of the fix got past it with a YAML anchor. The file is now parsed again with one more digit.

A start had nothing to compare with. The relay now saves the number in `keep-recordings` in its data directory. It starts with that one instead, and logs an error, and the status fails.

Asking for a higher epoch would break the documented way to lower it. Refusing every file with no last new line would refuse what many editors save.

**What stays.** A relay with a new disk has nothing to compare with. A cut between two lines looks like a setting that was taken out. The status shows both.

**Shown by** `TestAReloadRefusesAFileThatIsCutWithinKeepDays` and `TestAStartTakesNoKeepDaysThatMayBeCut`.
