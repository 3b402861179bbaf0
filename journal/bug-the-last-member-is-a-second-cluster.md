# The last member returns as a second cluster

**Found by** a tester of [the fix for `recover`](bug-members-that-have-moved-never-start.md). The others had gone on without the last relay to stop. It came back ready and alone, and admitted a removed person.

**Cause.** Its disk said that it was the only member. A relay asked at `--join` only while it missed somebody.

**Fix.** A member asks there once before it starts, and every 10 s after that. The newer list wins, and the others join again with their disks.
The same tester showed that `recover` left out waiting relays that only ask, such as a second region's. It now takes all that it has heard in the last 6 s, either way.

**Cost.** A restart can take 2 s longer if those addresses are silent. If they are, such a relay serves alone until they answer, and then lacks their rulings for a few seconds more, as after a cut.

**Shown by** `TestTheLastMemberReturnsToAClusterThatWentOnWithoutIt`.
