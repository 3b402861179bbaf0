# The manual's rotation emptied a key file that had a blank line

**Found by.** A tester of the operator's tools.

**Cause.** Its commands counted lines, and relays count words. Step 2 moved the blank line to the top, and step 3 deleted all below it. With no final newline, step 1 ran two keys together.

**Fix.** The commands pick the keys out of the file, and write it anew.

**Test.** `TestTheManualsRotationWorksOnAnyKeyFileThatIsAccepted` runs them from the page itself.

**Cost.** None.
