# A relay that restarted quickly kept its dead sources alive for 20 s

**Found by.** A tester of the clients, with ffmpeg, Chromium and real relays.

**Showed.** The main encoder's relay was killed, and started within 0.5 s. The backup did not take the stage, and viewers stood for 20 s. A pin on such a source made `take_floor` do nothing for 15 s.

**Cause.** "Its home is in reach" was taken for "its sender is there". The new process has the same id, and is never sent its predecessor's entries.

**Fix.** A relay whose link towards a source's home changes asks that home when it started. It lists the older sources as lost, and passes that on under each entry's old version.
A lost source holds neither a backup nor the floor back.

**Tests.** `orphan_test.go` in `internal/backbone/cascade`.

**What failed.** We first asked only after the home had been out of reach, or a link to it had ended. A relay that took over the trunk in a quick restart saw neither.
A question for each source doubled the control traffic of a takeover, so there is one for each home.

**Cost.** One question and answer for each home behind a link that changes. A home of the last release does not answer, and is asked about four times a second for 6 s.
The start is dated by the wall clock, so a relay whose clock was set back across the restart is not seen through, as before.
