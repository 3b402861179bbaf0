# After an upgrade, one relay admitted somebody who was removed

**Found by.** A tester of [the fix for second endings](bug-a-second-ending-ends-the-next-meeting.md).

**Showed.** A relay of an earlier release filled a new disk after a meeting had been ended on both sides of a cut. Once upgraded, it alone ignored a removal.

**Cause.** That release drops the part of a stamp which names a ruling's meeting. Tables were compared without stamps, so the whole copy never came.

**Fix.** A comparison has a second digest, of those parts. A relay that is upgraded fetches what differs before it serves. Beside an earlier release only the first digest counts, or the tables would never be alike.

**Not chosen.** Taking a bare ruling for the next meeting's by its date. An ended meeting's host could then readmit somebody there.

**Cost.** 10 bytes in each comparison.

**Test.** `TestAnUpgradedRelayGetsBackWhatAnEarlierReleaseHasStripped`.
