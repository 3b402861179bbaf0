# The library announced no item that was posted just after the join

**Found by** a tester of the clients. The list had it, and no `item` event came.

**Cause.** The first notice can come a second after the join, and all of it was taken for history.

**Fix.** What it dates after the answer to the join is news.

**Test.** `what is posted between the join and the first notice` in `activity.test.js`.
