# A visit named its crashed relay as ""

**Found by.** A tester of the operator's tools.

**How it showed.** A relay crashed and was taken out of the file. The records of its clients, written later, had a stay with no name.

**Cause.** The name was looked up as the record was written.

**Fix.** It is looked up as the client arrives. A relay that has left the file before that is still nameless, since a token holds only its id.

**Cost.** None.

**Test.** `TestARelayThatIsTakenOutOfTheFileKeepsItsNameInARecord`.
