# A browser client that only sends could not rejoin from the audience

**Found by** a tester of the core. A client with no slots and no voices was moved to the audience, and its relay restarted. It stayed `reconnecting`, also once it was a speaker again.

**Cause.** The audience offers no sending section, so this offer had none at all, and every relay refused it.

**Fix.** Such a client always offers its sending sections. The relay forwards nothing of them while it is in the audience.

**Test.** `TestAClientThatOnlySendsRejoinsInTheAudience`.
