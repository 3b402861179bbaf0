# `systemctl reload` failed for a file that the relay had taken

**Found by** a tester of [the fix that gave a reload its outcome](bug-a-refused-reload-succeeds.md). It exited 1 for a relay that had joined, and for one whose `data_dir` had changed.

**Cause.** The command looked for the outcome in the data directory that the new file names.

**Fix.** On Linux it asks the process: `/proc` shows the directory of the log of members, which a relay keeps locked. That needs nothing new of the relay, so it works with one that is yet to be restarted.
It also waits for that lock before it sends the signal, which would end a relay in its first milliseconds, or a process that is none. It refuses the process of a relay with another name.
Where `/proc` is missing or closed to it, as under `sudo -u trunkline`, it still goes by the file. A tester found that this was at first left out.

**Not chosen.** A socket that is named after the process. Containers on the host's network share such names, and an older relay would not answer.

**Test.** `TestAReloadFailsOnlyIfTheRelayRefusesTheFile`.
