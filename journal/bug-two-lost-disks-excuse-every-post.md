# Any two lost disks excused every earlier post

**Found by.** A review of the tests that had been loosened.

**Showed.** Once two relays anywhere lost their disks together, `messages_survive` owed nothing from before, nor any post of those authors. Lists were not compared with each other.

**Fix.** While some region keeps a replica, the judge excuses only what was acknowledged since 5 s before the last calm moment. Only an author's later posts may wait for such a one. Whatever one attendee has, all must.

**Test.** `TestLostDisksExcuseOnlyWhatMayNotHaveSpread`.
