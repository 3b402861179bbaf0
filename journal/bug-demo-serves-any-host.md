# The demo served any `Host`

**Found by.** The review of the release at cb3363e.

**Showed:** a page whose name had come to resolve to loopback got a host's token for the meeting with the user's camera, and could press the kill buttons.

**Cause:** the check of origins compares `Origin` with `Host`, and such a page chooses both.

**Fix:** the whole site answers only to an address, `localhost`, or the name in `--listen`.

**Test:** `TestTheDemoGivesNoTicketToAnotherSitesName`. **Cost:** to reach it by another name, listen on that name.
