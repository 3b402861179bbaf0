# A tile that played kept its status after a change of room

**Found by.** A tester of the promises, on real processes and with no fault.

**How it showed.** A host kept a camera as a tile while the meeting went backstage or live. It was told `source_unknown`, and never that this had ended, though frames played.

**Cause.** A move to another room emptied the slots, and so forgot what the client had been told.

**Fix.** The move releases them as a change of view does, so each status is stated anew.

**Test.** `TestAStatusEndsInAnotherRoom` failed before. It costs one message for each status that stood.
