# The page showed a speaker's dead camera for 18 s after she had rejoined

**Found by.** A tester of the clients, in Chromium.

**Showed** when her browser had crashed, to anybody who then joined on a relay that was new to the meeting.

**Cause.** Of one person's two cameras the page takes the last listed, and such a relay lists sources as it learns of them. [Only screens had a date](bug-older-screen-on-stage.md).

**Fix.** Every source has `since`, and the browser library keeps its sources in that order.

**Tests.** `TestTheCameraOfSomebodyWhoRejoinsIsTheNewer`, and "of somebody who has joined twice" in `web/test/logic.test.js`.

**Cost.** 22 bytes for each source in `sources`. A source whose relay is of the last release has no date, and counts as older.

**What a tester of this fix found.** A crash dated a camera anew, so tiles changed places. Both clients now give every source's date back when they resume, as they did a screen's (`TestAResumeRestatesTheDateOfItsOwnCamera`).
