# A newcomer saw the older of two screens, and a spotlight was announced behind a screen

**Found by.** The review of the release at cb3363e.

**Cause.** The page took the last screen in its list for the newest. A relay that is new to a meeting lists sources in the order that it learns of them.
Sorting there would not do, since it tells its clients of each as it comes.

**Fix.** A screen's home dates it, later than any screen that it knows of. The date stays through a move, and reaches clients as `since`.

A screen goes before a spotlight, as documented. The person and the hosts are now told that the spotlight waits for it.

**Cost.** A new field in a screen's listing and in `sources`. Screens that pass through a relay of the last release have no date, and count as older.
A screen is dated anew only if its sender is sent no `sources`, or is a client of the last release, and resumes on a relay that has not heard of it.

**The first fix was not whole.** Its test failed in one run of ten: the sender's new relay published the screen before the dead relay's entry had reached it, and dated it anew.
Both clients now give the date back when they resume, as `since` in the publication. A relay takes none that is later than its own would be.

**Tests.** `TestTheNewestScreenHasTheStageForANewcomerToo`, `TestAScreenKeepsItsDateOnARelayThatHasNotHeardOfIt`, `TestNobodyIsToldOfASpotlightThatAScreenHides`.
