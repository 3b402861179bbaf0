# The console jumped to another meeting, could not show `..`, and killed twice

**Found by.** The review of the release at cb3363e.

**A meeting is unlisted** between the death of its only relay and its clients' return, and the console then chose the largest.
What the operator has chosen now holds, and is listed with 0 clients. The console's own first choice holds while a relay is unreached.

**An attendee named `..`** was "not connected", and a meeting of that name was empty. A browser folds `..` out of a path, even as `%2E%2E`.
The API now takes a name from the query where the path has `-`, and the console always asks so. That also reaches the name `/`.

**The demo's buttons** fired for both clicks of a double click. They now ignore the second, and a second tap for the same fault within 500 ms.

**Tests.** `TestTheConsoleKeepsTheChosenMeetingWhileItsRelaysAreDown`, `TestTheConsoleShowsNamesThatAPathCannotHold`, `TestADoubleClickInTheDemoMakesOneFault`.
