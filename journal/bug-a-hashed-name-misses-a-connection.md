# A removal by a hashed full name left a connection open

**Found by.** A tester of the fix for bare names.

**Showed.** Somebody with a `sub` of 125 bytes had one connection under their full name, which is a hash, and one under the `sub`. A removal by the hash closed only the first.

**Cause.** A relay found the connections that a ruling concerns by turning the full name back into the `sub`, which a hash does not allow.

**Fix.** A name of a hash's length is compared with the full names of those who are in the meeting on that relay.

**Test.** `TestARemovalByAHashedFullNameClosesAConnectionUnderTheSub`.

**Cost.** A ruling on a name of 64 bytes takes one pass over the relay's participants.
