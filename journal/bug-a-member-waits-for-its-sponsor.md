# A member did not restart while the relay of its `--join` was down

A tester of the promises killed that relay, and restarted a member that had only `--key-file`. It waited, though four others ran.

**Cause.** Such a relay needs its settings before it can open its list of members, and asked only `--join` for them. That list has no address of a listed relay either.

**Fix.** It keeps every relay's URL in the file `sponsors`, and asks those too. Keeping the settings themselves was not chosen, since they hold secrets and may be stale.

**Cost.** One small file. It needs `--data-dir`: without that, only the settings say where the disk is.

**Test.** `TestARelayWithNoFileRestartsWhileItsSponsorIsDown`.
