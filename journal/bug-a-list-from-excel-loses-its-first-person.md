# An address list from Excel lost its first person

**Found by** a tester of the clients. `event set` exited 0 and printed a list that looked right. The first speaker then signed in as audience.

**Cause.** The file's byte order mark became part of her address, and the check of rules let unseen characters pass.

**Fix.** `access.ReadRules` drops those at the ends of a rule, with quotes and blank rows. One inside an address is refused, by the API too.

**Cost.** A saved list is cleaned at the next `event set`.

**Test.** `TestAnEventIsSetUpAndRunFromTheCommandLine`.
