# One flipped bit shortened every copy of a recording

**Found by** a tester of the promises, who changed a digit of `end.at_ns` in one holder's `recording.json`. All relays then had it `ready` with 12 s of 32.

**Cause.** The file had no checksum, so the spare was read only if it did not parse. Of two ends the earlier counts, and holders pass it on.

**Fix.** The file's first line has a checksum of the rest. If either file is damaged or missing, both are written again, so the last release's copies gain it at the upgrade. That release ignores the field.

**Test.** `TestAFlippedBitInOneDescriptionShortensNothing`.
