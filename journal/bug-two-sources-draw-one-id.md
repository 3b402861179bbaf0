# Two sources can draw one id, and one's picture has the other's name

**Open** for the cases in the last section. A tester of the core joined speakers until two had one source id, which took 22,000 joins. Both then sent. One source was listed, under the first name and with the second picture. By chance that happens in about one of 10,000 meetings of 1,000 sources.

**Cause.** An id is 32 bits of a hash of its session and kind. The directory lets the newest version of an id win, whoever sent it.

**Fix.** A relay announces no source whose id is listed for another person, and ends none such. It gives the sender a resume token with a new seed for its ids, and closes the connection as `timed_out`.
The client resumes, as it does after any such close. A WHIP encoder draws anew when it reconnects. Nothing changes between relays, and a relay of an earlier release ignores the seed.

**Tests.** `TestASenderDoesNotDisplaceAnothersSourceOfItsID` failed before. `TestOnlyASenderWhoseIDIsTakenResumesWithNewOnes` and `TestASessionsSeedIsItsIDUntilItIsRedrawn` cover the token. In the tester's case both senders now play.

**A regression.** A tester took two issuers out of the file and killed a relay. Its senders resumed under their short names, and were taken for others. `TestASenderIsKnownByEitherFormOfTheirName` failed until both forms counted.

**Cost.** That sender reconnects once, and all its sources get new ids.

## What is left

The directory itself cannot tell two sessions apart, as `TestASourceKeepsItsIDWhenAnotherSenderDrawsTheSame` shows. So ids still collide:

- if the two begin before either's relay has heard of the other, as in a cut;
- if a resume ends, by id, a kind of source that its session never sent;
- between two seats, or two sessions of one person.

An entry could name its session. That was not built.
