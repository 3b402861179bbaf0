# Captions in zh-Hans and zh-Hant were shown together

**Found by** a tester of the clients. One token ran `caption` for both, as the manual suggests.

**Cause.** An earlier fix followed a captioner who changes from `en` to `en-US`. It never asked whether the first was still being written.

**Fix.** The other form is shown only while the chosen one has not been written since that began, or for 30 s.

**Cost.** One line of the other form can still show at its start, or after a pause of 30 s.

**Test.** `TestTheSidePanelSaysWhatIsSo`.
