# A crowd that joined a large meeting broke its office's link

A tester of the core had 100 viewers in an office join a meeting of 900 sources together. The relay closed its link with the office relay, and viewers of other meetings had to resume.

**Cause.** A batch was cut at 64 messages, but its reader stops at 2 MiB. Each newcomer's list of sources was about 300 kB.

**Fix.** The writer cuts by the reader's limit too. It costs nothing.

**Test.** `TestManyLongListsInOneTurnKeepTheLink`.
