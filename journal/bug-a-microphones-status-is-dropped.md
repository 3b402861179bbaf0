# The browser library dropped a microphone's status

**Found by.** A tester of the clients, who read the code.

**Seen.** `meeting.status(id)` never said that a microphone was out of reach, though the relay had.

**Cause.** The library forgot the status of each source that was not in the view, and no microphone is.

**Fix.** A microphone keeps its status until the relay ends it, or it leaves the list.

**Test.** `web/test/statuses.test.js`.
