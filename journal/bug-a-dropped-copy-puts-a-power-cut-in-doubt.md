# A dropped copy made a power cut count as a loss

**Found by** the outside check. A cut healed, the extra recorders dropped their copies, and the power failed 2 s later. Every disk came back, yet the recording was `incomplete`.

**Cause.** A copy that is found gone may have had what the others lack, so that time is never [closed as a gap](the-account-of-a-recording.md#gaps-that-are-no-loss). This took in copies that were dropped because others had all of them.

**Fix.** A relay that has dropped its copy still tells of the recording's end. One that has lost it cannot. Only the second puts anything in doubt.

**Test.** `TestOnlyACopyThatWasLostPutsAGapInDoubt`.
