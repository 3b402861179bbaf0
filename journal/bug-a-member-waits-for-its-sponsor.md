# A member did not restart while the relay of its `--join` was down

A tester of the promises killed that relay, and restarted a member that had only `--key-file`. It waited, though four others ran.

**Cause.** Such a relay needs its settings before it can open its list of members, and asked only `--join` for them. That list has no address of a listed relay either.

**Fix.** It keeps every relay's URL in the file `sponsors`, and asks those too. Keeping the settings themselves was not chosen, since they hold secrets and may be stale.

**What failed.** At first it asked all in one random order. A tester of the fix got a key-only relay's stale settings in 3 restarts of 6, and a panic from a damaged file. Now `--join` comes first, then relays with a file, and each line is checked.

**Cost.** One small file. It needs `--data-dir`: without that, only the settings say where the disk is.

**Test.** `TestARelayWithNoFileRestartsWhileItsSponsorIsDown`.
