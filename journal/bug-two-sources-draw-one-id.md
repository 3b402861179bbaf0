# Two sources can draw one id, and one's picture has the other's name

**Open.** A tester of the core joined speakers until two had one source id, which took 22,000 joins. Both then sent. One source was listed, under the first name and with the second picture. By chance that happens in about one of 10,000 meetings of 1,000 sources.

**Cause.** An id is 32 bits of a hash of its session and kind. The directory lets the newest version of an id win, whoever sent it.

**Not yet tried.** An entry could name its session, so that the first keeps the id and the second is told to begin another session. Comparing participants is not enough: one person can have two sessions, and two forms of their name.

**Test.** `TestASourceKeepsItsIDWhenAnotherSenderDrawsTheSame`.
