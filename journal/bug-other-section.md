# A camera that was published again on another section went black

**Found by.** The review of the release at cb3363e.

A source keeps its id and incarnation on a connection, and relays remember its highest number. The home remembered that too, but for each section of the offer.
On another section the numbers began anew, and if they were lower every relay dropped the packets as old.

The home now keeps the numbers with the source (`numbering`). It costs nothing.

**Tests.** `TestACameraThatIsPublishedOnAnotherSectionPlaysOn`, `TestACameraPlaysOnAfterItMovesToAnotherSection`.
