# A host's stale form turned recording off

**Found by.** A tester of the clients.

**Showed.** A host's line dropped, and `event set --record` succeeded meanwhile. The host then saved a new message, and `record` was gone.

**Cause.** `set_event` replaces all, and a host's request goes above whatever its relay knows.

**Fix.** It is refused if another caller has changed the event since the version that it names. The form keeps what was typed, and has the new values in its other fields.

**Test.** `TestAHostReplacesNoDocumentThatTheyHaveNotSeen`.
