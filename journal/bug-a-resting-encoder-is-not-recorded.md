# A recording lacked a resting encoder's slide, and showed somebody else

**Found by** a tester of the connectors, with no fault. The stage came back to an encoder that sent no frames while its picture rested. By WHIP the slide was never recorded, and by `ingest` up to 5 s late. The page showed it from its own memory.

**Causes.**

- A home repeats a resting picture only when a sender report proves the rest. ffmpeg reports only along with a picture, so no newcomer got it.
- A recorder took a picture that was older than the last one only from a screen.
- `ingest` repeats its picture under the old timestamp, so a recorder dated it in the past.

**Fix.** An encoder that has not reported since its last picture is repeated if its sound still comes, which shows that the line holds nothing up. A recorder takes an encoder's last picture however old it is, and asks for it once more, so that it outlasts what a later recorder took of the last speaker. A keyframe under an unchanged timestamp is dated by its arrival.

**What it broke.** Repeats for newcomers passed for a live picture, so a hung encoder never gave way to its backup. A tester of the fix showed that. Its home now leaves repeats out, as `TestABackupEncoderGetsTheFloor` checks.

**Limits.** A slide from `ingest` is recorded at its next repeat, so up to 1.5 s late. An encoder with neither sound nor reports still misses newcomers, since its rest looks like a stalled line.

**Tests.** `TestAnEncoderThatReportsNoRestIsRepeatedOnlyWhileItsSoundComes`, `TestAnEncodersRestingPictureTakesTheStageAndIsTakenAgain` and `TestAPictureThatIsRepeatedUnderItsOldTimestampTakesTheStage`.
