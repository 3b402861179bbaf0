# One viewer's views stopped an office's media

A tester of the core had one subject in an office ask for 1,024 sources that did not exist. A colleague lost picture and sound, and the status blamed the sender.

**Cause.** A parent cut an office's wants to the first 1,024, which were the newest. It dropped the demand for a 1,025th meeting in the same way.

**Fix.** The bounds hold only for what may be asked in vain: sources that are not listed, and meetings with no pass. A demand that may have been cut is stated again when a source is listed, and a dropped meeting when its pass comes.
Naming only listed sources would be simpler, but would cost every first viewer a round trip of the office's line.

**Cost.** With over 1,024 wants, each new source sends the demand again.

**Tests.** `TestWantsOfUnlistedSourcesDisplaceNoListedOne` and `TestEveryMeetingWithAViewerIsFed`.
