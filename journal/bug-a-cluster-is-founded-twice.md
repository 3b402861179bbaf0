# Relays that had only lost their data founded a second cluster

**Found by** the outside check, as the rest of [an earlier bug](bug-the-files-relays-begin-again.md). All listed relays, or all founders, came back empty while those that had joined were down, and admitted removed people.

**Cause.** Only their data directories said that others had joined.

**Fix.** They keep a copy of the list of members outside it, sealed under the key. A relay with no list takes that one. It then waits for the members as after any lost disk, and names them and `recover`.
There is no copy unless another relay has joined, so a first start, and a cluster that has lost every disk, begin as before.

The test showed a second way in. The empty relays were all the voters, so after three minutes they took out the one relay with the rulings, and served. A leader that is yet to be refilled now takes nobody out.

**Wrong steps.** The copy was at first taken after the log had begun to run. A lone listed relay had sometimes founded by then.
And a tester had a forgotten copy replace the list of a running cluster. The copy's members now begin a log that comes before any real one: `TestAForgottenSpareListYieldsToOneInADataDirectory`.

**Cost.** To begin afresh with the same key, delete `NAME.members` too, or run `recover`.

**Tests.** `TestTheFilesRelaysComeBackEmptyBeforeThoseThatHaveJoined`, `TestFoundersThatComeBackEmptyDoNotTakeOutTheRelayWithTheRulings` and `TestANewKeyBeginsANewClusterInThePlaceOfAnOldOne`.
