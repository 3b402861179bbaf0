# A restart forgets that a stream was erased

**Found by** a review of the design. Once all relays had restarted, an old disk could bring erased records back into the streams. Only the erasure's own record, which expires, then hid them.

**Cause.** A snapshot left out streams with no records, and so their trims.

**Fix.** Logs of posts and visits keep those, up to the 4,096 that a relay remembers.

**Cost.** A meeting's name stays on disk after its records have gone.

**Shown by** `TestAScrubbedStreamStaysTrimmedThroughRestarts`.
