# Two sources drew one id, and one's picture had the other's name

A tester of the core joined speakers until two had one source id, which took 22,000 joins. Both then sent. One source was listed, under the first name and with the second picture. By chance that happens in about one of 10,000 meetings of 1,000 sources.

**Cause.** An id is 32 bits of a hash of its session and kind. The directory lets the newest version of an id win, whoever sent it.

**Fix.** A relay announces no source whose id is listed for another person, and ends none such. It gives the sender a resume token with a new seed for its ids, and closes the connection as `timed_out`.
The client resumes, as it does after any such close. A WHIP encoder draws anew when it reconnects. Nothing changes between relays, and a relay of an earlier release ignores the seed.

**Tests.** `TestASenderDoesNotDisplaceAnothersSourceOfItsID` failed before. `TestOnlyASenderWhoseIDIsTakenResumesWithNewOnes` and `TestASessionsSeedIsItsIDUntilItIsRedrawn` cover the token. In the tester's case both senders now play.

**A regression.** A tester took two issuers out of the file and killed a relay. Its senders resumed under their short names, and were taken for others. `TestASenderIsKnownByEitherFormOfTheirName` failed until both forms counted.

**Cost.** That sender reconnects once, and all its sources get new ids.

## Before either relay knows of the other

That check needs the first source to be listed. Two that began together still swapped names, and a resume ended by id the kinds of source that its session had never sent.

**Fix.** An end now names its sender too, in fields that every release passes on. No relay writes over a source's or a seat's entry that it knows to be another person's.
Where it does not know yet, the newer entry wins as before, and the loser's home has its sender draw again (`cascade/collision.go`). So does a sender whose id belongs to another's source that has ended.
Signalling knows the case by its error, and no longer by that error's text.

**Not built.** Relays could refuse the newer entry. But those that heard it first would keep it, and the cluster would never agree.

**Tests.** The four in `cascade/collision_test.go`, and `TestOnlyTheSenderThatIsDisplacedDrawsAgain`.

**Cost.** Viewers of the loser see the winner, under the winner's name, until they pick the loser's new source.

**Not told apart.** Two sessions of one person, once in four billion pairs; two seats that are taken within a round trip; and an end that an earlier release writes.
